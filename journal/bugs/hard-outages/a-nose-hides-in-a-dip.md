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
