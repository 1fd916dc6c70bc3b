# A sibling's older backup ends the wait for the newest

`older-backup-of-a-sibling-ends-the-wait`. Found by a model tester of the operator's tools.

**How it showed.** Every replica had a backup of its own, each a little newer than the one before. All disks were lost,
all backups restored, and the replica with the newest started later than `grace_s` after the rest. The others had begun
another history without `recover`. They gave 404 for a published solution that the last backup had, and the last replica
stopped for a different history.

**Cause.** `Survey::is_back` takes a majority of a center for the whole of it as soon as any replica that answers is
restored.

**Fix.** A center is back only with all its replicas, or with a majority after `recover`. The rule had assumed one backup
for each center.

**Cost.** After every center has restored, one machine that stays dead makes its center run `recover`.

**Test.** `tests/store/test_backups_of_every_replica.py`.

**A further cost,** found by a model tester of restores. One center that alone restores two of its three replicas also waits for the third, though the others kept the ledger. That stays, since the third may have the newest backup.
