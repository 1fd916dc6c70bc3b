# A tenure that a start could not learn was never ended

Bug `forgotten-tenure-makes-a-move-again`, found by a model tester of [the fix](../backups/old-backup-revives-a-move.md) that brought tenures.

**How it showed.** A replica started beside one emptied and one absent sibling, and later moved. A sibling's backup from before both still made it wait as after a move.

**Cause.** Nobody could tell that start its tenure, so it took a new one, and the siblings forgot the old. The move ended only the new.

**Fix.** Siblings keep every tenure of a replica on its present host, and a move ends them all.

**Dropped on paper.** A replica could store its own tenure. An old disk could then take up one that has been ended, and hide a process that runs.

**What is left.** If every replica that knew a tenure loses its disk without passing it on, such a backup still makes a start wait.

**Cost.** One entry for each such start.

**Test.** `Witnessed.AMoveAlsoEndsATenureThatAStartCouldNotLearn`.
