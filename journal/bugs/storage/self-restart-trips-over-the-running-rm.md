# A replica restarted into the removal of its folder, and exited

Bug `self-restart-trips-over-the-running-rm`. A model tester of the core found it, while checking its record against the promises.

**How it showed.** `rm -rf` of the data folder under a running replica ended it with code 2 in 11 of 48 removals. The service unit does not restart it after that code.
Once it ended with `disk I/O error`. With the folder renamed before the removal, none of 152 did.

**Cause.** [The watch on the folder](folder-emptied-under-a-running-replica.md) restarts the replica within 0.1 s, while `rm` is still at work. That takes away folders which the new run has just made,
and `may_pass` took a missing file for a wrong setting.

**Fix.** A replica that has restarted itself has run on its settings. Whatever keeps it from opening its folder, it restarts again, and so also keeps its lineage.
Only a folder of another owner still ends it. Any other start that finds something gone exits with code 1, which systemd retries.

**The same mistake elsewhere.**

- A start counted the blobs that `rm` had yet to reach, and was then healthy without them. One that finds the rows or some of the blobs' folders gone, and others
  there, now waits until those have not changed for a second.
- The watch began after the reader had opened, which makes a removed log anew. It would then have watched another log than the writer's. That is the likeliest cause of
  the `disk I/O error`, but was not shown. The watch now begins before, and includes `format` and the log's index.
- A young run [went on answering](healthy-after-announcing-a-restart.md) from its removed files.

**What is left.** A removal that stalls for over a second, and then takes only blobs, is damage that the next read or check finds. No sibling relies on such a blob, since it is read before it is vouched for.
An operator may rely on its health, though, so that is [open](stalled-removal-leaves-a-healthy-replica-without-blobs.md).

**Cost.** A start on a half-removed folder, or one whose rows alone were deleted, takes a second longer. A replica whose disk stays unreadable keeps restarting in one process, where it
exited with code 1, so systemd shows it as running. A `data_dir` in which nothing can be made for want of a name, as under `/proc`, gives code 1 and not 2.

**Test.** `tests/store/test_lost_folders.py`, all four cases of which failed. The order of the watch has no test of its own.
