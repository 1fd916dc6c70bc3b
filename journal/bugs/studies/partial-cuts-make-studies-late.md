# A minority's partial cuts made studies late

Bug `partial-cuts-make-studies-late`. A model tester of the services recorded 64 failed studies under `ragged pairs`, and
suspected the load. The [simulator](../../decisions/testing/hubs-and-studies-in-the-simulator.md) has no load, and failed
15 of its first 30 seeds.

| Cause | Fix |
|---|---|
| A replica without its siblings took a study, and could only let it run out. | A study is accepted once a majority has its order. |
| A delegate that had lost a whole center waited for it, and nobody told it that the attempt was lost. | An isolated replica leaves an attempt once one of its partners is gone. |
| A call whose delegate was gone, and which others had declined, never asked the isolated replica that was left. So it was never given up. | That replica is then asked. |
| A poll of siblings passed over one that had stepped aside, so an outcome found no majority. | A poll goes to every sibling that answers. |

The same runs showed siblings that listed one advisory study in different places, since two had ordered it. They now
take the earlier place from each other's lists. And a record of real processes had `pending` long past the deadline, just
after a cut. Such a read now waits for the end.

**What is left.** Of seeds 60 to 260 of `InMinoritiesFailNothing`, 76, 108 and 177 still fail a study. In 76 a replica also
refuses a sound base case as malformed. None has been traced. Seeds 0 to 1,000 of the full storm break no promise.

**Cost.** A parted replica answers a new study with 503, though the study may still run later.

**Tests.** `WithHubsAndStudies.*` in `tests/round/random_faults_test.cpp`, `OneEnd.IsPromisedOnlyForAStudyThatAMajorityHasTaken`
and `OneEnd.IsAwaitedByAReadPastTheDeadline`.
