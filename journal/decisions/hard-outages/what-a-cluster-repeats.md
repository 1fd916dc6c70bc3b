# What a cluster repeats, and what a refusal wastes

> A hard outage's profile is flat. Which work could still go without changing a decision?

## The problem

The slowest snapshot of `strained-62k` took 0.18 of `fc607054`'s time, where 0.15 was asked. No part of its hard outages' profile is over 13%: plans 13, the other areas' points 15,
their links 9, the owner's links 11, and a dozen parts of 2 to 5. So I looked for work that is done twice or for nothing, in a real cluster as well as in `solve_study`.

The machine was shared and had no counters of instructions. The same run's CPU time varied by a third, so choices were made by exchanges, bytes and counted buses.

## What each change gained by itself

| Change | Measured on | Before | After |
|---|---|---|---|
| An area keeps the factors of 64 points, within 96 MB | Two slow snapshots of `strained-62k`, 42 replicas on four cores: millions of buses factored again, and evaluated again | 18.5 and 25.4 | 6.1 and 7.7 |
| | The second one's CPU-s, in single runs | 45, 47 | 38 |
| The owner alone turns down a root below its own nose | The three `undetermined` outages of `strained-62k`: exchanges, MB, CPU-s | 12, 3.2, 1.2 | 9, 0.09, 0.8 |
| | Those of `continent-250k`, each: MB, CPU-s | 7.9, 2.0 | 0.11, 0.4 |
| A hopeless base case makes Newton's long attempts once, and pivots within 300 MB | `strained-62k` with 2% more load: exchanges, MB, CPU-s | 135, 241, 30 | 65, 122, 17 |
| | With 5% more | 115, 256, 31 | 53, 111, 23 |

**The factors.** `solve_study` solves one hard outage after another, so twelve points were enough there. A cluster has fifty under way. Their questions come in turn, and an outage's
factors had gone by the time of its link. That was about a tenth of the hard outages' CPU, and only a cluster's profile showed it. The price is up to 72 MB more for each working replica of a large area.

| Room for factors | Millions of buses factored again |
|---|--:|
| 12 points or 24 MB | 18.5 |
| The same, with evaluations in a queue of their own, and a corrected point the first to go | 15.1, and 18.4 with half the room for evaluations |
| Two queues, 32 factors | 5.4 |
| That, and a corrected point the first to go | 4.3 |
| **One queue, 64 points within 96 MB** | 6.1 |

Room was what counted, so the simplest was kept.

**The lower root.** A pocket behind a capacitor starts below its nose, and its curve leads to a lower root. To learn that, every area factored itself six times and sent five Jacobians.
The owner already has the base solution's signs with and without load, from [the test of a start](the-starts-branch-by-a-small-matrix.md). If its own determinant has turned with the load and not without, and the boundary system's
has not, the whole test must fail. That rests on the others' loaded equivalents. So it is used only where the X-nodes have hardly moved, the owner holds a voltage, and no other area has opposed plants. It never passes a root.
With both tests run, the whole one failed all 20 roots that this turned down: 19 of `continent-250k`, and one in 4,500 random networks.

**The refusal.** Since [pivoting runs at any size](../base-case/refusing-sooner.md), a snapshot that has drifted past collapse took twice as long to refuse as in 0.8.0. The curves and relaxations ended after 41 exchanges.
Newton's long attempts then took 46, and pivoting 49, which begins with the same attempts. Both came after hope was given up, when the deadline may end them anyway. With few ties those attempts were never made twice.
In 11,900 random base cases forced down the path of many ties, 660 searches were shortened and no verdict changed. The smaller budget binds in none of them. It costs a network of some hundred ties
the states that only a longer pivoting would find, after its curve from no load has turned and with no opposed plants. None is known.

## What was tried and not kept

| Idea | Result |
|---|---|
| Judge a dip's reach by X-node, not by area | One weak bus makes 33 more outages hard in the slow snapshot, which is a third of its CPU. But 13 of them belong to an area whose X-nodes all pass on about 2% or more, so the same rule would spare none there |
| | Their X-nodes mostly dip by under 0.0005 pu. What fails them is 0.015 to 0.04 pu of reactive flow, which a neighbour's plant might hide. To trust less than the worst there, neighbours would have to tell how firm they are |
| Correct a link's rough end only at its second failure | Under 1% of the counted work |
| Cut a link in four only at its third failure | No work saved, and 3% more exchanges |
| A smaller first vicinity, or one of up to 60% of the area | 2 to 5% of the counted work. Dropped, since I had tuned it partly on a study that was later named for judging |
| An area tells that its own nose is steep, so that a refusal needs no pivoting | Not built. It takes a new field, and the model's curve is too short to be steep except right at the nose |

## Under failures and distance

All ran on four cores, once each, with the clocks slowed so that those stand for more. That flatters a chain of serial work by the same factor.

| Check | Slowdown | Result |
|---|--:|---|
| `bench.overload.distant` on the slow snapshot of `strained-62k`, 40 ms apart: calm, and with each center's busiest replica killed halfway | 7 | 4.0 s both times, and four outages `undetermined` in both |
| The same at 200 ms, with the largest center's reactive load tripled | 7 | `diverged` after 16 s, with that center as the only suspect |
| `bench.overload.crowd` on `europe-13k` with a deadline of 10 s: calm, paused, resumed, killed, restarted | 2 | 4.6, 5.0, 4.6, 5.2 and 8.6 s, and one outage `undetermined` in each |

A first run of the last, at a slowdown of 8, showed nothing: the snapshot had ended before the pause came.

## What remains

- In three fresh studies, 5 of 351, none of 291 and 46 of 434 hard outages take over 12 exchanges. That is 4.7%, where 2% was asked. Most of the 46 are flat turns at a limit, in an area whose neighbours feel it.
  Their curve takes 3 to 10 exchanges, and the searches round the turn 8 to 13 more. Those are the guards against a false collapse, and were left alone.
- A minor island with no headroom still holds up the outages for 24 exchanges, or 37 once it has a last solution to search from. The main island takes 5 or 6.
- A refusal's first 41 exchanges are two curves, on which an area builds its network anew at every step. That was a tenth of the CPU.
