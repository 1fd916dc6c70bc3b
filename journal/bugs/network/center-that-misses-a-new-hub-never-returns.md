# A center that had lost its hubs never returned

Bug `center-that-misses-a-new-hub-never-returns`, found by a model tester of the core.

**How it showed.** A center was down while a newcomer became the hub, and never became healthy again.
`member-cut-from-the-hubs-never-connects` is the same fault after a cut.

**Cause.** Only the lower ID dials. The higher one knocked, and the lower one, to which the hubs gave a quorum, saw no
need to dial.

**Fix.** A knock makes the router want that connection for ten seconds, longer in a crowd. A replica goes on knocking at
every peer that no hub reaches, also once it has a quorum. Otherwise it would have the ledger, and still lack some
centers for a snapshot.

**Cost.** Two handshakes for each such connection.

**Test.** `test_a_member_cut_from_the_hubs_is_dialled_by_those_that_are_not` in `tests/cluster/test_hubs.py`, and
`Hubs.AKnockIsAnsweredForAWhileThoughTheHubsGiveAQuorum`.
