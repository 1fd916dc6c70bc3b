# A read-only disk passed for healthy

Bug `read-only-disk-passes-for-healthy`.

**How it showed.** One replica's ext4 turned read-only. It saved nothing, but its health stayed 200. An operator who then
restarted a sibling left the center without a majority.

**Cause.** Every refused write counted as a full disk, and a full disk is healthy on purpose. It still serves reads, `up`
must be able to start it with a retention limit, and the free space has its own warning.

**Fix.** A write that is refused while the file system has room for it is an ailment. That also covers a quota, a lack of
inodes and a folder without permission, none of which shows in the free space. For rows it ends with the next commit that
succeeds. For a file it ends when that file is held or no longer needed, so one bad folder among sixteen does not flap.

**A wrong guess.** `has_room` seemed to tell the two apart already. But a failed commit gives up the reserve, and a read-only
disk cannot take it back, so it too has no room by that test.

**Tests.** `tests/store/failing_disk_test.cpp` and `tests/store/test_failing_disks.py`.
