# One snapshot at a time

> Why were two snapshots of a rush solved side by side, and how do replicas agree on the next without a leader?

**Problem.** About one seed in 60 of `LaggingRush` ended with the newest snapshot `late`. [The first look](../network/gathering-announcements.md#two-solves-side-by-side)
found two combiners that had chosen differently, and its cure made chains of overtakings.

**Cause.** A trace of each replica's choices showed that the first split is harmless, and what follows is not. The gatherer of 29 had it complete a hop before all others, began it,
and gave up 28, which the other 63 replicas had in hand. So 28 was refused. Those 63 then took the highest again, though 29 was under way, and split again. In the end three were being solved.
A replica counted as in hand only what it had chosen itself.

| Runs with the larger lags, each on top of the last | Runs that solved a snapshot in vain | The newest was `late` |
|---|--:|--:|
| Before, of 16 | 3 | 1 |
| A snapshot that some combiner has begun is taken first, and displaces a lower one that has no base, of 20 | 2 | 1 |
| **A combiner that knows of several snapshots tells all which it has begun**, of 12 with those three | 0 | 0 |

The first step was not enough, because only one replica of each center is asked in the base case. The others heard of the solve with its base, 0.4 s later, and by then had chosen again.

**Why no chains now.** Only a replica with nothing in hand begins a snapshot, and the displaced replicas take the higher one in hand at once. The failed cure waited for the higher one's base,
and meanwhile left replicas free to begin a third.

**The price** is one short message to each replica, among many centers and only while several snapshots are undecided.

**What is left.** A replica that lacks the announcements of the snapshot under way cannot take it in hand, and may begin a higher one. That needs lost messages, and costs time only.

**Test.** `Overload.CombinersThatChooseDifferentSnapshotsSolveOneAtATime` scripts the split, and fails without the cure.
