# A nose hides in a dip between two limits

**How it showed.** A second reader built ten buses for it. One plant reaches QMAX, its voltage dips by 0.015 pu, and a second plant then reaches QMIN and restores it.
A feeder behind the first has its nose in the dip, at 0.304 of the outage. No audit of random networks had met this, not even 3,000 with every plan forced into a span.

| Where | Wrong answer | Cause | Cure |
|---|---|---|---|
| A span | A margin of 0.923 | A detour was measured by one norm over all X-nodes, so another that moved further hid it | Each X-node stays within 0.0005 pu of the range of its own ends |
| A link | `connected` | Its remainder sees only smooth curvature, and a plant that goes and returns only had to leave the state unique | No plant goes so far past a limit, seen from both ends, that a voltage may stray by 0.005 pu. No tangent leads 0.01 pu away from the other end |

No verdict of 1,100 random networks changed. The hard outages of four large studies take 1 to 6% more exchanges.

**A find beside it.** In narrow-range network 800111890 the fast path called `branch-4` connected past a turn. At the base voltages the outage left a switching plant 4% of its dQ/dV,
and on the curve that was negative. What is left must now outweigh 15% of what was taken, or 0.5 pu. Three large studies have no more hard outages for it.

**Shallow dips.** With the feeder within 0.006 pu of its nose, 24 of 500 variants were still wrong. Most were no matter of thresholds: a span that ends near a nose has a short step back,
which showed no plant past its limit and so cancelled what the step ahead had shown. Now the step ahead counts alone there. That leaves 7, and costs seven large studies' hard outages no exchange.

Finer thresholds for everybody remove the rest, but at this price. So the cure had to learn whether another area's feeder stands near its nose.

| Fast path: dip, flow; link: detour, leading away (pu) | Wrong variants | `west-10k`: hard outages, exchanges, CPU-s |
|---|--:|--:|
| 0.004, 0.05; 0.005, 0.01 | 7 of 500 | 24, 210, 4.5 |
| 0.001, 0.01; 0.0003, 0.003 | 1 of 2,100 | 117, 1,342, 21 |
| 0.0003, 0.003; 0.00002, 0.001 | 0 of 2,100 | 232, 4,790, 74 |

**The areas' word.** Each area now says whether its voltages dip by 0.0001 pu, and whether it has a bus with a magnification over 4. The owner adds the X-nodes' magnifications, since a feeder
that is a tie looks sound from both its areas. A shallow dip counts only if it can reach such a spot. Reach is judged by whole areas, and always takes in the weak area's neighbours.

**Three plants and four.** A middle plant can be at QMAX only between two other plants' corners.

| Where | Why it was missed | Cure |
|---|---|---|
| The fast path | No Newton step switched it | Every plant is checked at each corner. One past a limit is traced too, and joins the test for several states |
| A link | Both tangents had to show it, and with two corners only one does | Either tangent counts, toward QMAX |
| A link, with four plants | Neither tangent shows it | An area whose plants switch in opposite senses estimates the dip at its neighbours |
| A span | A neighbour's plant holds the X-nodes still | The ties' reactive flows must make no detour. Near a nose, no plant may ease within a span |

| Study | Hard outages | Their exchanges | Their CPU-s, on a busy machine |
|---|--:|--:|--:|
| `stitched-62k` | 6 to 6 | 29 to 39 | 1.0 to 1.1 |
| `west-10k` | 24 to 37 | 210 to 319 | 3.9 to 6.1 |
| `faults-65k`, 4,000 outages | 19 to 21 | 53 to 60 | 3.4 to 3.8 |

| Wrong guess | `west-10k`: hard outages, exchanges |
|---|--:|
| An X-node is weak from a magnification of 1.3. That base case has 1.41 | 650, 10,730 |
| A flow's detour counts however little the switching plants move; an area that loses its plants' support is near a nose; Jacobians without their updates give the whole magnification | 144, 4,592 |
| An X-node is weak from 2. Now that holds only where an area draws more as it falls | 37, 988 |

**A second find.** In narrow-range network 815655422 the fast path called `branch-4` connected, though the only plant that held a voltage touched QMAX before a neighbour's left QMIN.
There, an area whose holding plants have under 0.05 pu left now counts as near its nose.

**What is not proved.** These are estimates. Plants in three or more areas could hide a deep dip from a link where no bus is weak, and a bus can be weak only while a neighbour's plant is at its limit.
No network has shown either. One variant had [another fault](a-turn-on-another-piece-of-the-curve.md).

**Where the cost was traced.** Of the first 1,500 outages of `members-120`, this cure made 94 hard, for 7. No bus there is weak. One small member's only holding plant has 0.02 pu left, so 13 areas
count as within reach of a nose. In `members-300`, 14 members are so. Dropping that rule where 25 areas hold a voltage took 600 outages of `members-300` from 38 hard ones to 9, but left `members-120`
at 47, for a reason not found. It was not kept. In `faults-65k`, 21 of 38 links that fail do so for a shallow dip alone, and each halving costs two exchanges.
