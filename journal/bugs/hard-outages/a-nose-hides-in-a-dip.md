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

The rest are open as `nose-in-a-shallow-dip`. Finer thresholds for everybody remove them, but at this price, so a cure must learn how near to its nose another area's feeder stands.

| Fast path: dip, flow; link: detour, leading away (pu) | Wrong variants | `west-10k`: hard outages, exchanges, CPU-s |
|---|--:|--:|
| 0.004, 0.05; 0.005, 0.01 (kept) | 7 of 500 | 24, 210, 4.5 |
| 0.001, 0.01; 0.0003, 0.003 | 1 of 2,100 | 117, 1,342, 21 |
| 0.0003, 0.003; 0.00002, 0.001 | 0 of 2,100 | 232, 4,790, 74 |
