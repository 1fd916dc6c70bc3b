# A vicinity in the tree of the factors

> A collapse moves a few hundred buses of an area of 20,000. Why should each of its sixty steps cost a pass over all of them?

## The problem

After [the owner decides alone](the-owner-decides-alone.md), a collapse of `faults-65k` still took 40 to 50 linearisations, 8 or 9 links and about ten steps of a flat start.
In its area of 19,896 nodes each linearisation took 2.5 to 3 ms, since the factors are 5 MB and every point has its own. Plans, links and searches were 48 of
the 74 parts that were not the test of the branch. No kernel stood out, and a solve ran at 2.3 ns a block, which is the memory's speed on a busy machine.

Two earlier pages had put windows aside. A cut adds a dense system of 100 to 200 nodes, and "in the given order of pivots a window holds the dense top of the tree, and so most of the work".
That is true of a whole factorisation. But partial ones now keep most of the top's rows, and it never was true of solves, evaluations and copies.

I counted what moves by over 0.001 pu up to the curve's end, with its ancestors in the elimination tree:

| Owner's nodes, slots | Outages | Nodes with ancestors | Their slots |
|---|---|--:|--:|
| 19,896 and 165,000 (`faults-65k`) | 43 | 270 to 3,700, median 750 | 6,000 to 60,000, median 27,000 |
| 9,408 and 88,000 (`strained-62k`), losses of large units | 14 | 150 to 3,200 | 5,000 to 39,000 |

The second row alone made me drop the idea, twice. The first brought it back.

## The design

A set of nodes that includes its ancestors needs no new order of pivots. The other nodes are whole subtrees, which the start's factors have eliminated, and what they leave fits the
pattern of the near rows. So the vicinity is an ordinary `Interior`, with the same X-nodes and a constant block added to some rows. Every planner, link and search runs on it unchanged.

What is claimed rests on the rule that a [span](one-span-for-the-other-areas.md) has for other areas. The end is a state of the whole area, and shows what the linear part has missed.
At a waypoint whose rim does not lie between the ends, the far buses are solved for and checked too. And, which is stricter, no far plant switches or comes near a limit, by the step or by either tangent.

## What each change gains

82 hard outages of `faults-65k`, 40 of them collapses, in one process on four busy cores. Times vary by 10%.

| Change | CPU-s of the solved, the collapses | Exchanges |
|---|---|--:|
| Before | 7.5, 11.3 | 232 |
| A vicinity in which every plant has all its neighbours | 7% and 18% less | 244 |
| Plants that are only ancestors are frozen, so 7.5% of the nodes for 17% | 7.6, 7.7 | 244 |
| The plan is tested by the tangents too, and the first guess is wider | 5.2, 6.5 | 232 |

All their margins stayed the same to four digits. Apart from that, solving eight plants' responses in one pass, with a forward solve that visits only their ancestors,
took 8 to 13% off the hard outages of `strained-62k` and 7% off those collapses.

## The audit

Small networks were forced into vicinities that are far too tight: drawn at 0.02 pu, with up to 97% of their buses. That made 13,700 of them.

| Networks | Result |
|---|---|
| The kept cases, and 300 each of plain, narrow ranges and feeders, forced down the large path | No new fault in 44,000 cases. Of outages whose base case is at its nose, three became `undetermined` and one a collapse |
| 200 with groups and compensators | No fault in 15,938 |
| 24 feeders grafted on `case2383wp` | No fault in 581, and none `undetermined` |
| Six drifted snapshots of `strained-62k` | No verdict changed |

## What failed, and wrong guesses

- **A near plant takes in its neighbours,** so that the far terms do not depend on its limit state. Plants sit at the top of the tree, whose neighbours bring in more of it: 2,500 nodes for an outage that moves 40.
- **The first guess can be made good.** Half of all vicinities are widened once, and the plan is then made again. Three times the margin for plants changed little: what moves late is shielded at first by a plant.
- **A tangent with the first plants switched** foresees more: two such rounds left 20 widenings of 34, but cost two linearisations of the whole area each time. The CPU did not change beyond the noise.
- **A rim that strays refuses the span,** as X-nodes do. In wide outages some rim node always strays by 0.0005 pu, and three of the slowest five fell back to links of the whole area.
  The owner has its far buses at hand, so it now checks them there. That saved 12 of the 392 exchanges of the solved hard faults.
- **The far plants that matter are those that near a limit.** Eight spans of 48 failed for plants that move *away* from one, since the end's tangent leads back past the start.
  The check stands, and the plan now asks it before any exchange.

## The roofline

Every pass over a large area waits for memory: with all cores busy, a solve streams its factors at 2.3 ns a block, and an evaluation takes about 15 ns a bus.
So the floor is the count of passes that the checks need. This is an estimate, for a collapse in the area of 19,896 nodes, with 45,000 buses elsewhere.

| Part | Passes that it needs | Floor, ms | Share of the measured time |
|---|---|--:|--:|
| Plans, links, the turn and the flat start | 25 linearisations and 8 links in 27,000 blocks, and making the vicinity | 8 | 29% |
| The start, its branch, and the last state on the whole area | 10 solves, 5 evaluations, one pass of factoring | 7 | 28% |
| The trial read | A factorisation, 4 solves, 3 evaluations | 5 | 9% |
| The other areas: a point, a link, and the step to the turn | 7 solves and 3 evaluations | 8 | 32% |
| **In all** | | **28** | |

| Hard outages in one process, on busy cores: `311f6ffe`, and after this page | Count | CPU-s | Each, ms | Over 12 exchanges |
|---|--:|--:|--:|--:|
| Collapses of `faults-65k` | 121 | 50.6, 20.2 | 418, 167 | 1, 1 |
| Collapses of six drifted snapshots of `strained-62k` | 240 | 102, 42 | 425, 174 | 14, 3 |

Those include the cheaper test of the start's branch and the weighing of dips, which are not this page's. So a collapse costs six times its floor, and the aim of 10 CPU-s was **missed** by half.

## What stands in the way

No part is over a sixth any more. In the order of their size:

- The other areas solve with their own factors for each outage, and a plant that switches there copies them. Several outages in one pass, as the lanes do it, would take most of that away.
- Half of all plans are made twice, since their vicinity has to be widened.
- A step in a vicinity still pays for the top of the tree, the dense system of the owner's X-nodes and a pass over the boundary's fronts. It costs a quarter of a whole one, and not a twentieth.
- The trial read and the start each pack the whole network anew.
- `europe-13k` gains nothing. Its backbone has 450 X-nodes, and dense passes over those are most of its collapses' 2 s.
