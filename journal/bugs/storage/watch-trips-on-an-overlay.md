# A sound replica restarted itself on an overlay

Bug `watch-trips-on-an-overlay`, found by a model tester of the store's fixes. It came from [an earlier fix](folder-emptied-under-a-running-replica.md).

**How it showed.** The data was on an overlay of two file systems, with `xino=off`. At each remount the replica said that a folder of blobs had been replaced, and restarted.

**Cause.** The watch compares inode numbers. There a folder keeps its number only while it is cached, and nothing held those folders open.

**Fix.** The watch holds a descriptor of each. They are opened with `O_PATH`, since closing any other kind would release SQLite's locks on the database.

**Cost.** 19 descriptors.

**Test.** `tests/store/test_lost_folders.py`, which failed without the fix. It is skipped where no overlay can be mounted. The tester's script holds.
