# Full disks took `latest` away

`full-disks-take-latest-away`. A model tester of the core found it.

**How it showed.** Most of a center's disks filled between a publication and the first read of it. `latest` and health
were then 503 at all three replicas, though each served that solution by its ID.

**Cause.** A read of `latest` waits until a majority has synced the read position, and that row needed room.

**Fix.** The data folder keeps a file of 4 MiB, `reserve`. The first commit that the disk refuses erases it, and is tried
again. Until there is room for that file again, no blob is stored, and the log is emptied after each commit so that it does
not eat the room. Falling back to an older position was rejected: it needs an answer from every replica.

**Not cured.** The reserve lasts for some thousand refused snapshots, and another program that goes on writing to the
disk can take it. Reads then fail as before.

**Cost.** 4 MiB for each replica, and a checkpoint for each commit while the disk is full.

**Test.** `test_on_a_small_disk[the_latest_solution_stays_readable]`.
