# One restored replica blocked a cold start

Bug `one-restored-replica-blocks-a-cold-start`, found by a model tester of the services while 0.8.0 was being made.

**How it showed.** Two centers waited for the third because one disk of nine was restored. With that disk empty they went on.

**Cause.** [Every restored disk](newest-backup-that-starts-last-is-useless.md) waited for all centers.

**Fix.** It counts at once if most of its center are not restored, and have as much of the ledger.

An empty disk [does not count](copied-ledgers-pass-for-sound-disks.md) for that, since it may have copied the backup's ledger.

**Test.** `tests/store/test_restoring_one_replica.py`.
