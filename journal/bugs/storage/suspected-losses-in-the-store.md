# Suspected losses in the store

Those who fixed the store's first bugs listed these from reading, and nobody had tried them. Each was now tried.

## A damaged page hides a row: real

Lowering one page's count of rows under an open database made `get` call two rows absent. For the ledger that is a 404 for a
published solution, and for a vote a second content. The rows on either side are sound, so no checksum showed it.

SQLite now reads through a thin file system (`checked_pages.cpp`) that keeps a hash of each page which this process has read
or written. A start reads and checks them all, so any later change is caught when the page is next read. Checksums *in* the pages would
need a new format, and a set of all keys would take 20 times the memory. It costs 4 bytes for each page, and a hash for each read.

Test: `RealFaults.APageThatLosesARowUnderARunningReplica*`.

## A damaged blob counts as a copy: real

With one old blob damaged at replica 0, replacing disk 1 and then disk 2 lost it, though each was healthy in between. A
sibling vouched for a blob if it found a file. It now reads the blob (`vouching.cpp`). What it cannot read in 5 s counts as lacking.

An empty disk is healthy later for it: its siblings read all that it will copy, four blobs at a time.

Test: `LostBlobs.NorForOneThatIsDamaged`.

## Two unreadable files count as two copies: real

Fresh seeds of `ThreeReplicasWithReadErrorsAndLostFiles` found this one. A start went without a blob because a majority had a file
that they could not read. One of those files had been torn by a crash. Only archives count in that way now. So a start waits while
both other copies of a blob are unreadable.

Test: `LostBlobs.TwoFilesThatCannotBeRead*`.

## A replica whose archive has gone stays healthy: real

It did not vouch, since a survey looked for the files. But health is what an operator goes by before replacing the next disk.
It is now 503 from when a loss is found until the blobs are back, or every sibling has said that it lacks them.

Tests: `LostBlobs.ARunningReplicaAils*`, `.ButNotForWhatNoSiblingHas`, and the history checker's `lost_archives`.

## A hung disk stays healthy, and fills the memory: real

Every write that arrived waited for the disk with its blobs. After 15 s without an answer from the disk, the replica now takes no more,
and health says why. Exiting would be simpler, but a file system that is frozen for a snapshot comes back.

Test: `LostBlobs.ADiskWhoseWritesHang*`.

## `place` gives new replicas the default retention: real

A center that goes from one replica to three has a majority with the defaults, which erases detail after a day whatever the center had
set. `place` now copies `[retention]` from a sibling's settings.

Test: `test_a_replica_that_is_added_gets_its_centers_retention`.

## No loss and no false answer

| Suspicion | Why not |
|---|---|
| A restored center cannot serve the public part of later solutions | True: it answers 503, never 404 or another content, and serves again from the next solution on. All of its disks were lost, which P2 does not cover. The other centers do serve that part. Copying it from them would be a new exchange between centers. |
| A restore from before an amendment needs the old charter | Only if *every* center restores: the amendment is then lost with the ledger, and a run proposes only under a charter that its ledger has adopted. It waits, and nothing is decided wrongly. The guide has the step. |
| A false 410 from a sibling's plain refusal; read errors on `format` or in the archive; exit code 2 for an error that passes | All were real, and are cured with [the read errors](read-error-at-a-start-erases-the-store.md) and [the false 410](reused-roster-gives-false-410.md). |

One seed of `ThreeReplicasBecomeFiveWithLongSilences` in about 2,000 lost a model. There a disk was lost just as two newcomers arrived, which makes
three of five, beyond P6. Such a start waited only if the ledger named something of the center's, and a model is named a moment after it is
confirmed. It now waits if any replica is known to have caught up. `tests/store/growth_test.cpp` shows it, and 5,300 fresh seeds lost no model.
