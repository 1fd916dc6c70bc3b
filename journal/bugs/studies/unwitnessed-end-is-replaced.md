# A study's end was replaced after a disk had gone back

Bug `unwitnessed-end-is-replaced`, the rest of [a bug](../snapshots/restart-gives-a-study-two-results.md) that a model
tester of the record found. The model that fixed that one saw this by reading.

**How it showed.** In the simulator, a center lost the ledger and replica C. A and B told a study as `unreachable`. B
fell silent, A came back on an old disk, and A and C then told it as done.

**Cause.** An end counts though the ledger has not excused C, since a center that is cut off must still end its studies.
A start without B trusts the ledger to know of all that C lacks.

**Fix.** Such a start declares a recovery in the ledger. An order now names the ledger's length, and a study from before
a recovery needs every replica before it ends or is called pending. An automatic study takes the length at its
submission, since any replica may order it later.

**What was dropped.** To wait for the witness would end no study, advisory or not, in a center that has lost the ledger
and a replica. That is a far likelier fault.

**Cost.** If a replica restarts while another is away, the studies that were pending answer 503 and are not listed until
that one returns. An hour past their deadline they are forgotten. A client that repeats an unanswered order across such
a recovery gives it a new length; it was never told the first end.

**Test.** `OneEnd.ThatNoLedgerWitnessedIsNotReplacedAfterADiskHasGoneBack`.
