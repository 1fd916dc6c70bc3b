# A center whose replicas had lost each other was not named

Bug `refusal-leaves-out-a-center-without-a-majority`, found by a model tester of the record of clients' requests.

**How it showed.** The refusal was `late`, and pointed at healthy centers. In
`study-waits-five-minutes-for-a-center-without-a-majority`, studies waited for such a center until their deadline.

**Cause.** A center counted as there if its replicas answered, though none could do its work.

**Fix.** A probe's reply says whether its sender hears a majority of its own center. A center is present only if some
replica says so. A refusal also names a center whose own witnesses all say that they had lost it.

**Cost.** A study now also fails after 5 s if the only replica that it reaches is parted from two that run.
`Study.DoesNotTakeAReplicaThatMissedTheReadingsForItsCenter` had it wait a minute for that. It now expects
`unreachable`, never `no_readings`, and results once the cut ends.

**Test.** `AbsentCenter.WhoseReplicasLoseEachOther`, `Study.SoonNamesACenterWithoutAMajority` and
`Advisory.DoesWithoutACenterWhoseReplicasHaveLostEachOther`.
