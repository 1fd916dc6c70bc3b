# A flipped bit in the log left a mixture of pages

`flipped-log-bit-after-a-checkpoint-gives-404`. A model tester of the core's protocols found it.

**How it showed.** A replica was killed just after a checkpoint, and one bit of `rows.db-wal` was flipped. It passed every
check, and answered 404 for 135 of 436 old solutions, for good.

**Cause.** SQLite's recovery reads the log up to its first bad checksum. How far a checkpoint had got is kept only in
shared memory (`nBackfill` in `wal.c`), which recovery builds anew. So the log's first part was laid over a file that already had
all of it. Each page and each row was sound, but rows that a split had moved were gone.

| Option | Why not |
|---|---|
| Truncate the log at each checkpoint | A kill in the middle, or a backup that is reading, leaves the window open |
| Look for good frames after the bad one | Damage in the last commit looks like a torn write |
| Note each checkpoint in a file of its own | It misses a damaged header beside half a checkpoint, and costs a sync |

**Fix.** The database keeps the sum of its rows' checksums, by two triggers, and the check at a start compares it. So the
rows are those of one commit, whatever happened to the pages. If they are not, the log is set aside, and the file is used
if it passes alone: after a whole checkpoint that loses nothing. A connection no longer checkpoints as it closes unless
it has passed the check, since that would have spoilt the file.

**Cost.** One more page in each commit, and one lookup for each row. Earlier versions' folders get the sum at their first
start, so a mixture that they have left already is not seen.

**Test.** `RealFaults.ALogThatIsDamagedAroundACheckpointLeavesTheRowsOfOneCommit`, for whole and partial checkpoints.
