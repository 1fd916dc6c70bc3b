# A stalled removal leaves a healthy replica without blobs

`stalled-removal-leaves-a-healthy-replica-without-blobs`, what [an earlier fix](self-restart-trips-over-the-running-rm.md) left. A model helper showed it on real processes. It is open, and can lose data.

**How it showed.** A snapshot was published while one of three replicas was down. The rows of the second were removed as it ran, and it restarted itself and became healthy.
The removal then went on with its blobs, and left their folders. Its health stayed 200. The third then lost its disk. All three became healthy, and answered 503 for the center's part of the solution.
With the blobs left alone, it was served. The test removes the files itself: a real `rm -r` was not stalled.

**Cause.** A start counts the blobs once they have been still for a second. The watch sees a folder of blobs go, but not a single file. Until a read or the slow check
finds the loss, health tells the operator that the replica has caught up.

**Not tried.** No fix was attempted. A longer wait only moves the limit. A start that finds its rows gone could move the blobs out of the removal's reach before it counts them.

**Test.** `tests/bugs/test_stalled_removal_leaves_a_healthy_replica_without_blobs.py`, expected to fail.
