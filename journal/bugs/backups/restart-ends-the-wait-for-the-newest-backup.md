# A restart ended the wait for the newest backup

`restart-ends-the-wait-for-the-newest-backup`. A model tester of the operator's tools found it while 0.8.0 was being
made.

**How it showed.** Restored centers that waited for the last one were restarted, went on without it, and forked the
ledger.

**Cause.** Only its memory told an empty sibling that its ledger was a copy of the backup's. After a restart it vouched
for that backup.

**Fix.** It goes by the disk, which says whether any run on it has had a seat.

**Test.** `tests/store/test_restarts_during_a_restore.py`.
