# One restored replica blocked a cold start

Bug `one-restored-replica-blocks-a-cold-start`, found by a model tester of the services while 0.8.0 was being made.

**How it showed.** Two centers waited for the third because one disk of nine was restored. With that disk empty they went on.

**Cause.** [Every restored disk](newest-backup-that-starts-last-is-useless.md) waited for all centers.

**Fix.** It counts at once if most of its center are not restored, and have as much of the ledger.

An empty disk beside a restored sibling calls itself restored too, since it may copy the ledger from it.

**What remains.** Empty disks that start before their restored sibling may copy another center's backup, and pass for
sound ones for a second after it starts. That was reasoned, not seen.

**Test.** `tests/store/test_restoring_one_replica.py`.
