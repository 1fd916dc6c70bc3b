# A replica that 0.7.0 restores from a newer backup needs every sibling to start

> Open. The rows call expired detail held, and 0.7.0's `restore` does not copy it.

Found by a model tester of the operator's tools.

**How it showed.** Detail expired in a replica's archive, the replica was backed up, and its center went back to 0.7.0.
The replica then lost its disk and its archive. The `restore` of 0.7.0 copied 168 of the backup's 171 blobs, and
succeeded. The replica said that the center had lost three files. With one sibling down it could not start again, so the
center had no majority. An upgrade mends it. So does a restore by the newer program.

**Cause.** That of `rollback-misses-expired-detail`. A spared blob has a reference that no record accounts for. Release
0.7.0 copies only the blobs that records name, then takes the others for damaged, and gives up a damaged file only once
all siblings have answered. For the same reason the newer `verify` calls a backup that 0.7.0 makes of such a replica not
whole.

**Test.** `tests/cluster/test_restore_after_a_rollback.py`.
