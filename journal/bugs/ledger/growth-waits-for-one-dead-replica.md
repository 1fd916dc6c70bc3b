# A growth waited for one dead replica

A model tester of the operator's tools found `growth-waits-for-one-dead-replica`. One of three died before the last approval, and four of
five then waited for good.

**Cause.** What 0.3.0 wrote is covered by a healthy replica, or by a majority that the ledger has known to catch up. Two survivors
are no majority of five, and the amendment had made them forget that they were healthy.

**Fix.** They [remember it now](amendment-stops-a-center-with-one-dead-replica.md).

**Rejected.** Leaving the new replicas out of the count. The ledger does not hold the founding charter, so a new replica looks like
one that has been away since 0.3.0. If both survivors are restarted in the seconds of the adoption, they therefore still wait.

**Test.** `tests/ledger/test_amendments.py`.
