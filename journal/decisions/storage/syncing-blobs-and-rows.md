# Syncing blobs and rows

> Which layout on disk waits for the fewest syncs?

**Problem.** Each snapshot waits for one submit and one seal at 14 centers at once: 42 replicas on one disk. Every sync
that must wait for another adds to publish latency.

## Options

All three ran under the real vault with `storage_cost latency FOLDER 1000 30` (`experiments/storage`, added with this
entry's measurements; the losers are in `other_layouts.hpp`). The time is until the last of 14 centers has answered.
Three runs, the layouts in turn, on 32 cores at a load average of 35 to 55 from other work.

| Layout | Submit 100 kB, median ms | Seal 1 MB, median ms | Seal, worst of 30, ms |
|---|---|---|---|
| Files and the row side by side | 19, 20, 25 | 36, 43, 69 | 105, 64, 158 |
| The row after its files | 20, 28, 23 | 51, 62, 72 | 75, 115, 113 |
| Blobs as rows of SQLite, uncompressed | 45, 41, 44 | 84, 75, 85 | 205, 186, 197 |

Side by side won every median for the seal, by 3 to 20 ms. The tails are noise at this load and separate only the
third layout. I had guessed that blobs as rows would win for the small submission, with one sync against three. It took
twice as long. I did not profile why; SQLite does write each byte twice, and the ledger's commits would queue behind it.

With 30 MB seals (1.3 GB over all replicas; one run of 3 snapshots, load 45) the medians were 932, 540 and 1,512 ms, in
the table's order. So side by side lost there. One short run on a busy machine cannot say whether that is real, and
it should be repeated on a quiet one before large seals are tuned.

## What side by side needs

- A row may outlive its blobs in a crash. So a row first says only "wanted". The acknowledgement waits for both syncs,
  and "held" follows in a later commit that nobody waits for. A wanted blob is looked for on the own disk first.
- A blob may outlive its row. That leaks a file of a write that this replica never acknowledged.
- A blob is written under its final name, with no rename: a torn file fails its digest. A sound file is never
  replaced, since it may be a confirmed copy.

## What reads back is not always synced

Reading the code against what `fsync` and SQLite promise found three mismatches. The simulator could see none of them,
since its crashes drop all that is unsynced, and a killed process leaves the page cache as it was.

| Mismatch | Harm | Fix |
|---|---|---|
| A process killed between writing SQLite's log and syncing it leaves a commit that the next process recovers and reads. | The vault acknowledges a row that it finds on the disk without a sync of its own. Only the ledger's first commit, which happens to sync the same file, covered for it. | A start checkpoints the log, which syncs it. |
| After a failed `fsync`, Linux takes the pages for written, and the next `fsync` succeeds. | A blob that was there already was only synced again, so a retry could confirm a file that existed in memory alone. | Its own bytes are written over it first. Erasing it would also have worked, but it may be a confirmed copy. |
| A new folder's entry is synced only with the folder above. | Of a data folder several new levels deep, only the last level was. | Each new level is synced. |

## Damage

SQLite's `quick_check` looks at structure, not at values, and a ledger must not trust a changed vote. So each row has a
CRC, and a start reads them all. That makes a start grow with history: 0.28 s at 40,000 snapshots. Checking rows only as
they are read would be flat, but the replica would then find the damage while serving, and have to stop.
