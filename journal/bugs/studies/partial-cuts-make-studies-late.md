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
| The conductor reached only a minority of a center, which another delegate did not reach. Every attempt was lost (seeds 108, 177). | After a lost attempt, such a conductor hands the study to a sibling. |
| A strained conductor asked its siblings about a lost center every 100 ms, and they vouched only for what they had heard far more recently. So it never stepped aside (seed 401). | What a sibling has heard since the last question counts, for up to 400 ms. |
| A hub repeated a paused conductor's requests. A delegate joined the attempt again, lacked its earlier answers, and called the base case malformed (seed 76). | A delegate does not rejoin an attempt that it has left. After a restart it calls the attempt lost. |

The same runs showed siblings that listed one advisory study in different places, since two had ordered it. They now
take the earlier place from each other's lists. And a record of real processes had `pending` long past the deadline, just
after a cut. Such a read now waits for the end.

Four more seeds had [a cause in the routing](../snapshots/two-members-lose-different-hubs.md). With that fixed, seeds 0 to 900
passed, but 401 only because its run had changed. Its cure was checked on the old routing. Two scripted scenes failed to
strain a conductor enough, so its test asks the sibling directly.

**Cost.** A parted replica answers a new study with 503, though the study may still run later. Each replica that a
study is handed to has ten attempts of its own.

**Tests.** `WithHubsAndStudies.*` in `tests/round/random_faults_test.cpp`, `OneEnd.IsPromisedOnlyForAStudyThatAMajorityHasTaken`
and `OneEnd.IsAwaitedByAReadPastTheDeadline`. Also `tests/study/lost_attempts_test.cpp` and
`Sibling.VouchesForACenterToAReplicaThatAsksSeldom`.
