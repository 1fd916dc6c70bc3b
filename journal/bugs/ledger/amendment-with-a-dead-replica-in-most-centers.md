# An amendment stopped a federation in which most centers lacked a replica

Bug `amendment-with-a-dead-replica-in-most-centers`, found by a model tester of the fixes to rounds, links, keys and
amendments.

**How it showed.** Two of three centers each had a dead replica, and all published on. They amended the deadline, with no
warning, and from then on nobody published.

**Cause.** The first slot under a new charter is a cold start of the ledger, which needs whole centers. That a replica was
healthy up to the amendment is told to its store, and not to its ledger.

**A wrong guess.** A cold ballot could count a center as whole if a majority of it had carried on. That finds every
accepted record, but not every promise. Let X promise ballot 2 and lose its disk. Its successor and Z promise and accept
ballot 1, while Y's late promise completes ballot 2, which then decides another record. It was dropped on paper.

**Fix.** The new run inherits its predecessor's seat, and votes on ordinary ballots, which no later boot does in that
slot. That is the argument that seats already have. It still draws a new boot ID and is seated anew, since the store takes
enrolment for proof that the ledger is recent.

**Cost.** One flag in a greeting. Spin's model does not have the rule; the ledger's simulator and the round's do.
A replica that restarts just at the adoption inherits nothing, so that can still lead to a cold start.

**Tests.** `Amendment.NeedsNoMoreThanAMajorityOfEachCenter`, `Amendment.AReplicaThatRestartsAfterItInheritsNoSeat`,
`Storm.SurvivesChangesOfMembers`, and `tests/ledger/test_amendments.py`.
