# A lost archive still counted as held

`lost-archive-still-counted-as-held`. A model tester of the operator's tools found it.

**How it showed.** A replica lost its archive, and was restarted without the link, as the guide said. It was healthy at
once. Its siblings were then replaced in turn, and 130 of 200 solutions were gone.

**Cause.** The rows still called those blobs held. A start read only the newest 64 snapshots, and a sibling's survey was
answered from the rows.

**Fix.** Noting that a link had existed would have cured this one case. Instead the replica looks at the files:

- A start looks for the file of every held blob, by listing the folders. Those that are missing are copied before it is
  healthy. It looks again whenever the archive returns, goes or is replaced.
- A survey is answered from the disk. An archive out of reach holds nothing.
- A start waits for a blob whose only copy is in such an archive. Where a majority have it so, it goes on, since one
  absent mount would otherwise stop it for nothing.

**What went wrong on the way.** The first watch on the archive compared it once a second, and missed a link that came
and went in between. The first seeded trial corrupted old blobs too, and failed at seed 10 with a blob on two disks of
three. That damage counts as a lost disk until the daily check, so the trial now removes files instead.

**Cost.** A start lists its blobs. After a lost archive it is not healthy until it has its history, for which it needs room.
A survey costs one `stat` for each blob. A replica whose archive is replaced without a restart stays healthy while it copies.

**Tests.** `LostBlobs.AStartIsNot*`, `LostBlobs.ARunningReplica*`, `RealFaults.ABlobIsAbsentOnly*`,
`SeededFaults.ThreeReplicasWithReadErrorsAndLostFiles`, and `test_an_archive_that_is_given_up_is_copied_back_without_a_restart`.
