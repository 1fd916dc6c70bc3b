# A blob took the rows' reserve

`a-blob-takes-the-reserve`. A model that read the fixes found it, while it ran the cluster tests under the thread sanitizer.

**How it showed.** `test_on_a_small_disk[a_retention_limit_frees_disks_that_have_long_been_full]` failed there, and in one of four
runs of a plain build on a busy machine. All three disks were full, and a restarted replica never became healthy.

**Cause.** In both failures the replica that took the first submission logged no failed write of its blob. It writes the blob and
commits rows at once. The blob had passed the check of [the reserve](full-disks-take-latest-away.md), and then got the room that
the commit gave up. So one replica held a submission, and its full siblings [waited for room to copy it](retention-cannot-free-a-full-disk.md).

**Fix.** The reserve is given up only while no blob is being written.

**Cost.** A commit that meets a full disk waits for the blobs in hand. A disk that still has room for one blob when its siblings have none leads to the same wait as before.

**Test.** `RealDisk.TheReserveIsNotGivenUpWhileABlobIsBeingWritten`. The cluster test is unchanged, and then passed 20 runs of 20.
