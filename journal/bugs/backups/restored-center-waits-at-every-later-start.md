# After a restore, every start without a sibling waited

Model testers of the operator's tools and of the core's protocols found `restored-center-waits-at-every-later-start`. A center was
restored from backups that lacked one solution. Long afterwards, two replicas of three waited for the third on its account.

**Cause.** A recovery demands all that the ledger has ever named, and nothing noted that something was lost everywhere.

**Fix.** The record says so, and spreads like any other fact. A blob is marked when a start goes on without it, with all replicas
present or by an operator's word. Missing records cannot be marked then, since a restored ledger is as old as the records. So a
healthy replica goes once through the ledger, and marks what is still missing after new polls of all its siblings. A mark erases
nothing, and if the solution turns up again its blobs are required as usual.

**Rejected.** Marking the snapshot as expired, which would erase what is left of it, and any better copy that is found later.

**Cost.** Each start reads the ledger once in the background, 128 entries every 10 ms. Records have two new optional fields.
`backup` still counts a lost solution as incomplete.

**Test.** `tests/store/test_moved_replicas.py`.

**A race that was left.** The test failed once when the power cut came about 0.2 s after the restored replicas were ready. The loss was recorded only after
two waits of 100 ms. Those now begin at 2 ms and grow. That only narrowed the window, and less than it seemed: the record then waited up to 1 s for a sync.

**Closing it.** A replica is now ready only once the losses are synced. Reading the whole ledger first would hold a start up for a year's entries, so a
row says how far the last run had accounted, and only later entries count. The ledger's position at the start would not do for that: a run that fetched
the entries and failed before it was ready would hide them from the next. If a sibling falls silent meanwhile there is no loss to record, and the replica
goes on after 10 s. `ARestoredReplicaThatWasReadyNeverWaitsForWhatTheBackupsLacked` cuts the power at the simulated instant of readiness, and fails without the wait.
