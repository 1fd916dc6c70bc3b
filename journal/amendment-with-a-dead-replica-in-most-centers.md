# An amendment stops a federation in which most centers lack a replica

Bug `amendment-with-a-dead-replica-in-most-centers`, found by a model tester of the fixes to rounds, links, keys and
amendments. It is open.

**How it showed.** Two of three centers each had a dead replica, and all published on. They amended the deadline, with no
warning, and from then on nobody published.

**Cause.** The first slot under a new charter is a cold start of the ledger, which needs whole centers. That a replica was
healthy up to the amendment is told to its store, and not to its ledger.

**Not fixed.** No cure was tried. The ledger could count a replica that carries on as one that has forgotten nothing, which
changes the argument for its safety. Or the last approval could be refused while the cold start cannot succeed.

**Test.** `tests/bugs/test_amendment_with_a_dead_replica_in_most_centers.py`.
