# Reductions that can be made again

> Why did one outage take gigabytes among 40 centers, and what bounds the searches of a replica now?

**Problem.** One outage of `case1951rte`, with a twentieth of its reactive reserve, took its owner past 6 GB and ended `undetermined`. See [the bug](../../bugs/runtime/one-outage-takes-gigabytes-among-many-centers.md).
The owner had used 26 CPU-seconds after 32 s, and each other center 1.4. Over 40% of its samples were the products and sums of `UpdatedReduction`.

The rows are each on top of the last, but for the second. All are single runs of 40 processes on six cores, and give the owner's resident memory.

| | One outage | Twelve copies of it |
|---|---|---|
| 0.9.0 | 3.2 GB after 32 s, and growing | |
| Dear updates are reduced afresh, and trials reserve their points | 0.81 GB, `collapse` after 15 s | Stopped at 6 GB |
| Dear updates are reduced afresh, and only the last used reductions are kept | 0.68 GB, `collapse` after 14 s | 2.9 GB, all `collapse` after 55 s. Killed under a cap of 2 GB |
| **Tasks take turns once memory is short** | The same | 1.3 GB under that cap, all `collapse` after 100 s |

**Dear updates.** An area with up to 24 X-nodes sends an update in every direction that has changed. Each is cheap, but their weights are coupled by one dense matrix over all areas. Once its square passes a quarter of the
reduction's entries, the updates are added to their Jacobians, and those are reduced. Up to a rank of 128 nothing changes, so small federations keep their bits.

**The wrong guess.** The find blamed the 36 trials that run side by side, so they first reserved their points from one budget, ran a few at a time, and kept only their states. That is
`experiments/hard-outages/reserve-for-each-trial.patch`, on `40c22ed7`. Twelve outages still passed 6 GB, though all their trials together had 0.6 GB. One outage grew by 0.15 GB a second
for five seconds, and then stood still. Lockstep keeps every point that it has passed, and so may any later search.

**Kept reductions.** So the bound is not on any search. A reduction follows from the areas' answers to the last bit, and a point can lose it. One list for the process keeps the last used: 512 MiB, or an eighth of the replica's share
of the memory, and 32 at least. Timing decides what is dropped, and changes no result. A budget that narrowed searches would have changed their order, on which a base case's choice of root depends.

**Taking turns.** About 0.2 GB is left for each such outage. It was not profiled, and is probably the answers, which the points and the record for restoring details both hold, and which the outage's bound on bytes limits.
 To reserve that for every hard task would allow one at a time in 2 GB, also where no outage searches.
So tasks start as before, by [the expected size](room-for-hard-outages.md). Once half of the free memory has gone, and under 1 GiB is left, only one goes on with its answers, to its end.
A first rule held them at 500 times the areas' Jacobians. That came too late, and the owner was still killed: what a search holds goes by its length.

**Cost.** `strained-62k` takes the same CPU time and memory, and has the same counts of verdicts. A replica that is short of memory solves hard outages one task at a time, and counts `hard_outage_held`.

**Not done.** `areas-70k` was not run again. Its 35.8 GB were over 156 replicas, most with fewer points than the 32 that are always kept, so it may gain little. The sizes in `round/room.cpp` are still estimates, and the answerers' caches have their own bounds.
