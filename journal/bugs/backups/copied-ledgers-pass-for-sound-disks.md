# Empty disks that started first passed for sound ones

`copied-ledgers-pass-for-sound-disks`. A model tester of the operator's tools found it while 0.8.0 was being made.

**How it showed.** Waiting centers restarted, their empty replicas first, and went on without the newest backup.

**Cause.** An empty disk doubted its own ledger only once it had heard a restored sibling.

**Fix.** Its hello says that no run on it has had a seat, whomever it has heard. Such a disk vouches for no backup.
0.7.0 ignores the field.

**What failed.** [The cure before](restart-ends-the-wait-for-the-newest-backup.md) kept the guess from what siblings
say.

**Test.** `tests/store/test_slow_replica_in_a_restore.py`.
