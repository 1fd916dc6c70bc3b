# After a restart, a lone submission got an estimate without every other center

`restart-gives-a-lone-submitter-an-estimate`. A model that tested 0.9.0 found it.

**How it showed.** One center alone submitted an ID, and one of its replicas restarted 6.5 s into the deadline. Its live list
became an estimate without all three healthy neighbours, and raised an alarm.

**Cause.** A replica knew an early center only from having watched it for half a cycle.

**Fix.** If most centers are missing and none of them is away, nothing is ordered, whatever the replica remembers.

**What failed.** The first cure covered only the refusal, and the finder's script passed with it. The simulator showed that
the same order also comes a moment earlier, while the snapshot is overdue.

**Test.** `FollowsNoLoneSubmissionThoughAReplicaRestartsBeforeItsRefusal` in `tests/study/advisory_test.cpp`.
