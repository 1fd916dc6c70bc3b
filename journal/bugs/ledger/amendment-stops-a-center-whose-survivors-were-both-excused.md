# An amendment stopped a center whose dead replica had excused both siblings

Bug `amendment-stops-a-center-whose-survivors-were-both-excused`, found by a model tester of the fixes to rounds, links, keys
and amendments. It is a variant of [an earlier one](amendment-stops-a-center-with-one-dead-replica.md).

**How it showed.** Two replicas were paused in turn, and the third then died. The two published on until the next amendment,
after which they waited for the dead one for good.

**Cause.** A writer's excuses add up and outlive it, and these covered both survivors. That a replica was healthy up to the
amendment counted only against excuses, and only at that replica.

**Fix.** A replica says in each page of its log whether it carries on from a healthy run. Those that do, and the healthy ones,
have forgotten nothing. If they are a majority, one of them is in every majority that has confirmed a write, whoever was
excused. That holds in a growth too: only old replicas carry on, and a majority of the new size meets every majority of the old.

**Cost.** One field in the peer protocol. A real restart of either survivor still waits for the dead replica.

**Test.** `tests/ledger/test_amendments.py`.
