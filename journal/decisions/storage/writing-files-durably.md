# Writing files durably

> Why did a backup to a full share pass, and what does a sync of every file cost?

**Problem.** Model testers showed two losses on a real sshfs mount. A backup to a share that filled exited with 0, and half
of its blobs were empty. And `archive` removed 90 blobs from a data folder, while a trace of the server showed no sync of any.

**Cause.** Two beliefs that hold on a local disk. One was that a `write` which succeeds has found room: a share says otherwise
only at the sync or the close, and every close was a destructor's. The other was that `syncfs` syncs: for FUSE it returns 0
without asking the server.

**What else rested on them.**

| Place | What could happen |
|---|---|
| `export`, `synth`, `split`, `init`, `pack` | Exit code 0 with cut files. Nothing was synced but keys and settings |
| `restore` | As `backup` |
| Keys, settings, charter files | They were synced through a second descriptor, after the first close had swallowed the error |
| `renew` | The certificate was replaced before its key was written, so a full disk left a pair that does not match |
| Standard output | `show --json > file` exited with 0 |
| The archive's `blobs` folder | Only `syncfs` synced its name |

The Python client writes no file. SQLite syncs its own, but ignores the result of a close, so a copy of the rows is synced again and checked from the disk.

**Decision.** `base/file` has no plain sync and no `syncfs`: a written file is stored only by `sync_and_close`. `write_file`
does that for one file and its folder. `FileBatch` does it for many, with up to 64 syncs under way, and for copies it then drops each file from the cache and compares it.

| Three runs each, alternately, on ext4 and 3 cores of a busy machine | Before | After |
|---|---|---|
| `backup` of 1,500 solutions, 6,003 small blobs | 1.04, 0.50, 0.55 s | 1.13, 0.81, 0.89 s |
| `split` into 14 centers with 200 snapshots, 2,800 files | 0.72, 0.72, 0.75 s | 1.03, 0.84, 1.05 s |

**Not built.** `syncfs` on local disks and a sync for each file elsewhere needs a list of file systems, and saves 0.3 s.
A second pass with `verify` would read the copy back too, but would say nothing of files that no record names.

**Wrong guess.** A comment in the old code said that a sync for each small blob would take minutes. Side by side they share the journal's commits.

**Limit.** sshfs passes on no sync of a folder, so [a file is synced after the last renaming](../../bugs/backups/share-never-syncs-a-backups-name.md).

**Tests.** `tests/cluster/test_durable_files.py` loses half of a file at the sync, at the close, or silently. 48 of its 59 cases fail on the program before.
