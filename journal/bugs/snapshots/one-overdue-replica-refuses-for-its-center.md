# One replica with a fast clock refused a snapshot for its center

Bug `one-overdue-replica-refuses-for-its-center`. It was a lead from reading the code, and a model tester then showed it on real replicas.

**How it showed.** A replica restarted with its clock two minutes ahead, and reached only its siblings. It marked the snapshot
refused, and its center could no longer seal.

**Cause.** A refusal through the ledger needs an overdue majority. Refusing alone did not, and the siblings store any mark.

**Fix.** It first asks its siblings, and needs a majority of them overdue. That fits into the second that it waits anyway.

**Test.** `Deadline.IsNotCutShortByAReplicaWithAFastClockThatReachesOnlyItsSiblings`. The tester's script published 6 of 6.
