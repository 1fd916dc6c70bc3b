# A replica said that it was healthy after it had found its folder emptied

Bug `healthy-after-announcing-a-restart`, a lead of a model tester of the operator's tools, which a model helper reproduced.

**How it showed.** `rows.db-wal` was removed under a replica that had just started. It logged `event=restarting`, and then answered health with 200
for the rest of its first 2 s. An operator who goes by health could have gone on to the next disk.

**Cause.** Restarts are 2 s apart, so that a lasting fault does not take a core. Only the thread that had found the fault waited for that.

**Fix.** The program is replaced at once, and the new one takes the rest of the pause, which it is told in `TIELINE_PAUSE_MS`.

**Cost.** The replica refuses connections during that pause.

**Test.** `tests/store/test_lost_folders.py`, which failed without the fix. To ask for health would race with the restart, so a preloaded library tells which comes first.
