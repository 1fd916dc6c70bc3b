# A replica whose folder was emptied under it stayed healthy, and empty

Bug `folder-emptied-under-a-running-replica`, found by a model tester of the operator's tools.

**How it showed.** After `rm -rf` of a running replica's data, health stayed 200 and `up` passed. Nothing was ever copied back. Done to three
replicas in turn, it lost everything.

**Cause.** Commits went on into the unlinked database. The folders for blobs are made only at a start, and a write that
failed for want of one was taken for a full disk.

**Fix.** A thread looks every 100 ms that the database, its log, the lock and the blobs' folders still have their names. If one has not, the replica
[restarts itself](damaged-row-stops-a-running-replica.md), and that start is one from a lost disk. An error other than absence shows nothing, and is passed over.

**Dropped on paper.** To make the blobs' folders anew at a write leaves health at 200 until something is read. `inotify` allows 128
instances to a user, and a machine may run hundreds of replicas.

**What is left.** Health may be 200 for those 100 ms. A removal that [stalls](self-restart-trips-over-the-running-rm.md) and then goes on may take blobs that the start
has counted, which are missed only when they are read or checked. So the guide says to stop the replica first.

**Cost.** One thread, and 190 calls of `stat` a second. A replica whose whole folder is renamed under it, settings too, now exits. It
stayed up and could store nothing.

**Test.** `tests/store/test_lost_folders.py`, all four cases of which failed.
