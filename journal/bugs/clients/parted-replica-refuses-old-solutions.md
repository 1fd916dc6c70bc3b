# A parted replica refused its old solutions

`parted-replica-refuses-old-solutions`. A model tester of the fixes to reads and files found it. [A
fix](shown-solution-denied-by-healthy-siblings.md) had caused it.

**How it showed.** A replica that had started while the other centers were away, and then lost its siblings, gave 503
for every solution.

**Cause.** It raised the read position only once its ledger had caught up, though it serves reads as soon as its store
has.

**Fix.** It does so from its start.

**Test.** `DeskTest.AReplicaThatStartedWithoutTheOtherCentersServesByIdOnceItIsAlone`.
