# Weak spots without contagion

> How does one village stop slowing 3,000 outages, and when should the lanes give up?

## The problem

Two guards of [the earlier rounds](small-residuals-near-collapse.md) described the base case, and so held for every
outage: the impedance of the weakest X-node, and an area's largest magnification. A village of 0.2 MW behind a 6 pu
transformer sent 2,997 of 3,000 outages of `stitched-62k` down the general path. Each failure was then remembered for 15
snapshots, so the normal snapshots after it were refused too.

Figures are from `solve_study`, two snapshots of each study, with the general path skipped. The old code is 7ef46f0.

| Outages that leave the lanes, first snapshot | Before | After |
|---|--:|--:|
| `stitched-62k` with the village (second snapshot) | 3,000 | 3 |
| `europe-13k` | 105 | 10 |
| `west-10k` | 58 | 19 |
| `strained-62k` | 48 | 49 |

In `europe-13k`, 93 had darkened a neighbour's bus, and every outage was loose because one X-node has 0.6 pu. Its batches
fell from 41 MB to 32. What leaves `strained-62k` is mostly collapses.

## A weak X-node

| Option | Result |
|---|---|
| Drop the guard, and trust each outage's estimate of its next step | Not built. That estimate is made from rounded flows: 5e-6 pu of rounding is 3e-5 pu at the village, and unseen |
| Make every outage loose, but keep it in the lanes | It is what `europe-13k` had. One tie then costs every area bytes and iterations |
| **A weight for each X-node** | Kept. Flows there are rounded and solved 2^f times as finely. The village's snapshot costs what a normal one does |

## A bus near its nose

An outage is weak only if it moves such a bus. The bound on a sag is now each bus's own: a load with magnification m
stands 0.25 / (m - 1/2) above its nose, which I worked out for a reactive load and checked roughly for an active one.
My first version left out the 1/2. That cut the allowed sag of an ordinary bus from 0.3 pu to 0.15, and sent 13 more
outages of `strained-62k` and 8 more of `europe-13k` the slow way.

## What the residuals hide

Without the old guards seed 5216874 was 1.1e-4 pu out. The cause was older than my change: an area's residuals could
still move a tie flow by 1e-4 pu, which no mismatch shows. I expected a tighter bound to cost iterations. It cost none,
only forward solves that the shortcut had spared.

| Bound, pu | Million buses evaluated by other areas, `stitched-62k` | Solved forward |
|---|--:|--:|
| 1e-4 | 76.1 | 33.3 |
| **2e-5** | 76.1 | 39.7 |

Seed 12375870 was the lanes' too. Nearly every plant is at a limit, and the outage takes a neighbour's last firm one there
as well. All voltages then drift together, 1.4e-4 pu for a gap of 4e-5, and neither the equivalents nor the steps show it.
An area now calls an outage weak if the plants that reach limits had most of its support of the X-nodes.

| Share of the support | Outages of `west-10k` that run into the cap, two snapshots | Million buses evaluated |
|---|--:|--:|
| No rule | 4 | 22.5 |
| 1/2 | 8 | 28.8 |
| **3/4** | 8 | 24.7 |

With the old bound of 5e-6 pu for loose outages the last row had 19: the rounding of the X-nodes keeps their gaps at about
that size. They now have the ordinary bound.

## When to give up

The general path takes 3 to 8 exchanges, so an outage should leave once it would need more than that here.

| Rule | Result on `west-10k`, two snapshots |
|---|---|
| Nine exchanges, Anderson depth 3 | 94 leave, all after the ninth |
| **Twelve, depth 8, and leave when the gap would have to fall threefold in each that remains** | 19 leave, 11 of them by the eighth |
| The same with depth 4 | 19 leave. The depth matters less than I expected |
| Judge by the rate so far | Not built. Many gaps stand still for four exchanges, while limits settle, and then fall tenfold in each |
| Make every slow outage loose, so that other areas solve it closely | 19 leave, with 30% more work |

The owner's first solve had another trap. Past a nose hundreds of plants switch back and forth, and each round factors a
dense matrix of them all, up to 1,445 rows. In `strained-62k` 63 failing cases did 99% of that work, and one of them a
third. No case that was solved needed more than half of what is now the budget. With it, dense factoring fell from a third
of the lanes' CPU time to under a tenth, and the longest single step of a batch is 0.36 s on a busy machine.

## Memory

A remembered looseness made the snapshot after a bad one slower. It was there because a good start can close a loose
outage before an exchange has shown that it is loose. Forgetting the start of a loose outage does the same job.

A remembered start can still cost an exchange when the network has changed much. I found no way to tell that beforehand.

## What is left

In 120,000 random networks from seeds 30,000,000 and 31,000,000, the lanes gave 5.7 million results. None was 1e-4 pu from an
exact solution, and none was on a lower root. Four (seeds 30005633, 31020360 twice, and 31027060) obey the rules and hold a
voltage, but are not the state that the curve leads to, in which every plant is at a limit and the voltages are at 0.70,
0.97 or 1.58 pu. The lanes switch limits in one step, so they cannot see that.

## Not built

Merging the outages that are left after the first exchange. Batches are the unit that siblings share out and that a new
attempt inherits, and the narrow groups are about 5% of the lanes' CPU time on `strained-62k`.
