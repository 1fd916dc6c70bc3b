# Descending beyond the turn

> Which one search must fail before an outage is a `collapse`, so that the borders do not choose the verdict?

## The problem

The searches beyond a turn were chosen by size and ties, and the last of them ran in the owner's area against linear equivalents.
In `case_ACTIVSg2000` with narrow ranges, 301 of 2,000 busbar faults leave the fast path, and 36 of them were solved in one of three cuts and a `collapse` in another.

## What was tried

Each ran on the whole island, in three areas, after the 175 turns of that case.

| Search | Roots | Exchanges with a root; without |
|---|--:|--:|
| Newton from flat, switching between solves | 30 | 37; 59 |
| The same from the base state | 24 | 32; 52 |
| The same from flat, until its first failure | 1 in the first 70 | 23; about 10 |
| Relaxation from the start, from the last state, or from flat | None in the first 70 | 11 to 80 |
| Steps of 0.01 pu along the curve, the way that the voltages went | 55, with all but one of the first | 12; 32 |
| **Steps of 0.01 to 0.08 pu, forward or back by the determinant's sign** | **58, with all of the first** | **12; 11** |

The plan had been Newton from flat on the whole island. At about 60 exchanges for each collapse, it would have made those of `strained-62k` twenty times as long.
Its path among hundreds of plants is also chaotic, so like iterates in every cut would not have been enough: it misses half of the roots.
The short steps of base cases were not taken either, since they steer by the X-nodes and a single center has none. The descent is the same idea on the outage's own curve.

The curve is an S. It goes back for 0.02 to 0.04 pu, until plants leave QMIN, and the root lies 0.03 to 0.08 pu from the turn.

## Without exchanges

A descent of all areas took 9.5 exchanges and 240 ms for each collapse of `strained-62k`, whose curves take 2.7. The owner's own descent matched it to 0.01 of the share.
So the owner goes first, in its vicinity and then in its area. A neighbour can at best hold its X-nodes still. Twice their move, over the outage's first speed, estimates the share that this would gain.
If that reaches 1 at some points, or the X-nodes move by a quarter of what gives way, the others check those points in one exchange. Only if they disagree do all descend.

| 37 collapses of `case6470rte` in two areas | Exchanges | Most |
|---|--:|--:|
| The test's bounds before | 166 | 12 |
| All descend wherever the others may matter | 279 | 18 |
| They first check the owner's points | 172 | 15 |

## The cure's cost, and the gain

The further searches now wait for the descent, unless the island is small or the curve is astray. They do not run if it finds a root, or collapses with no opposed plants or overwhelmed group about.

| | The descent alone costs | Hard outages, before and after |
|---|---|---|
| `strained-62k`, three snapshots | 8 exchanges, 0.3 MB; 6% of the hard outages' CPU | 486 exchanges to 494. No search to spare |
| `faults-65k`, one | 4 exchanges; 3% | |
| Strained 990301 | 28 of 276 exchanges; 7% | |
| Strained 990304 | 73 exchanges; 6% | 1,153 exchanges to 805; 93 MB to 78; CPU about 0.6; over 40 exchanges, 9 to 2 |
| Texas in eight areas | | 13,212 exchanges to 10,517; 463 MB to 273; CPU about 0.6 |
| Texas in three | | 24,128 to 17,861; 1,138 MB to 799 |

Exchanges and bytes are exact, and CPU is from a crowded machine. The last two rows include a few other changes of the same day. No verdict of the strained studies changed.
In Texas, 174 faults are now solved where 139 to 166 were, and none is solved in one cut and a `collapse` in another.

In seven fresh strained studies no search now takes over 12 exchanges. The two long outages that are left in 990304 spend 67 and 70 on the curve.
So the descent was not started beside the curve. That would save those 12 at most, and cost solved outages their steps. A search among the felt areas was not needed either.

## What failed

- **Setting out from the last state.** A long step over a turn at a limit is corrected back to where it began, for ever. It now sets out from the turn's far side.
- **Steps of 0.01 pu on a flat curve** spanned most of an outage, and missed that the curve is a loop of 0.02 pu. A step now covers 0.3 of the share at most.
- **Calling it a loop at half the greatest depth** lost a root of Texas. It must be back within 0.01 pu.
- **Stopping at a share of -0.25 at any depth** lost feeder 4747, whose whole curve is shorter than a switchback.
- **Trusting a collapse beside a plant that has lost its hold on its remote bus** lost three roots of a kept test. They lie on another curve.
- Far down, all plants are at their limits. That must not prompt the trials of plants.

## What is not shown

One descent in twenty in Texas is lost among switches that go round in a circle. The older searches then run, and the verdict stays `collapse`, so a cut could still decide there.
The estimate of what a neighbour might gain is no proof. It was checked only by comparing cuts.
