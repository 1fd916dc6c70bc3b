# A stalled removal left a healthy replica without blobs

`stalled-removal-leaves-a-healthy-replica-without-blobs`, what [an earlier fix](self-restart-trips-over-the-running-rm.md) left. A model helper showed it on real processes.

**How it showed.** A snapshot was published while one of three replicas was down. The rows of the second were removed as it ran, and it restarted itself and became healthy.
The removal then went on with its blobs, and left their folders. Its health stayed 200. The third then lost its disk. All three became healthy, and answered 503 for the center's part of the solution.

**Cause.** Health rested on one count, at the start, once the blobs had been still for a second. The watch saw a folder of blobs go, but not a single file.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| A longer wait at the start | It only moves the limit |
| inotify | Exact and cheap, but a user has 128 instances, fewer than the replicas that one machine may run, and it misses other machines' changes on a share |
| Take stock whenever a folder's time changes | Every snapshot changes some, and taking stock reads a row for each blob of the history on the protocol thread |
| Note the time after each own change | A removal in the same tick of the clock hides behind it |
| Keep the sum of each folder's names, and list a folder that has changed | Chosen |

The replica adds and subtracts its own files, so only somebody else's change makes it take stock. A listing that meets one of its own writes is void, and is repeated. Each
folder is listed again a second later, for file systems with coarse times. The thread rests 50 times as long as it has worked. The start's wait for calm is gone.

**What remains.** The loss is noticed, not prevented: health is 200 for up to about 2 s, and longer with years of solutions in the data folder. `archive` is somebody else too, so a replica takes stock while that runs.

**A start's time.** Taking stock looked for 131,072 blobs at a time, and each look listed and sorted its whole folder. A look now ends only where a folder does. With one folder as
five years would fill it, 1.3 million files, the look takes 2.3 s, or an extrapolated 37 s for all 16. A model tester had extrapolated six minutes.

**Tests.** `tests/store/test_lost_folders.py` and `tests/store/blob_watch_test.cpp`.
