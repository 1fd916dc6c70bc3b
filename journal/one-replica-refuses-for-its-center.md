# One replica with a fast clock refused a snapshot for its center

Bug `one-replica-refuses-for-its-center`, a lead that a model tester read in the code. The simulator showed it.

**How it showed.** A replica restarted with its clock two minutes ahead, and reached only its siblings. It marked the snapshot
refused, and its center could no longer seal.

**Cause.** A refusal through the ledger needs an overdue majority. Refusing alone did not, and the siblings store any mark.

**Fix.** It first asks its siblings, and needs a majority of them overdue. That fits into the second that it waits anyway.

**Test.** `Deadline.IsNotCutShortByAReplicaWithAFastClockThatReachesOnlyItsSiblings`.
