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

**It then never ended,** as a model tester found. If every replica has refused a submission, no repair has a copy to write, and
the file stays needed. Health was still 503 at all three replicas 40 to 80 s after their disks were mended. A lone replica
needed only one failed write for that. A replica now keeps the last refused file in memory, and tries it each second. Once
that is saved, it is unhealthy only until a pass of the repair has copied what its siblings have. Keeping every refused file
would need memory without bound, and waiting for the next write would leave a replica that gets no calls unhealthy.

**Tests.** `tests/store/failing_disk_test.cpp` and `tests/store/test_failing_disks.py`.
