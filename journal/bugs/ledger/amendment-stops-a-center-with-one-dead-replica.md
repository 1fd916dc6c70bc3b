# An amendment stopped a center whose dead replica had excused a sibling

A model tester of the operator's tools found `amendment-stops-a-center-with-one-dead-replica`. Replica 2 had excused replica 1, and died.
The other two published on. At the next amendment they waited for it for good, and nobody could publish.

**Cause.** The run under the new charter began as after a power cut, with a disk that might have gone back. Only one replica
present was unexcused, and that is enough only if it is known to have forgotten nothing.

**Fix.** It is known: the process was healthy a moment ago. The ending run syncs its rows and hands the end of its log of changes
to the next. If the reopened disk still has that end, the replica counts as a healthy one does against excuses. A database that is
set aside at the reopening fails that test, and the replica waits as before. The other conditions of a recovery stand, and so
does the rule for growth.

**Rejected.** Withdrawing a dead writer's excuses on its behalf. The writer may only be cut off, and would go on confirming under
them. So a real restart of the unexcused survivor still waits for the dead replica.

**Cost.** One sync at an amendment.

**Test.** `tests/ledger/test_amendments.py`.
