# The start's branch by a small matrix

> How is an outage's start shown to be upper without six factorisations, or five Jacobians from every area?

**The problem.** Every hard outage tested its start by [the five signs](../base-case/five-signs-for-the-upper-branch.md). The owner factored its own area six times, and if a tie was lost
or the outage was felt at the X-nodes, every area sent five Jacobians. Timers showed 7.5 of the 55 CPU-s of `members-120`'s hard outages in the first. In 3,000 outages of `areas-70k`, the second took 146 MB and 15 CPU-s, and was most of the memory.

**The idea.** The start has the base solution's voltages, so its matrices differ from the base's in a few rows. Fading the outage in turns a mode for each negative eigenvalue of a matrix of that size.
The weights and the fade span a rectangle, on one side of which the base case has passed. So the sides at no load and at full load decide the fourth, and two weights do for five.

| Option | Result |
|---|---|
| From the start's own factors, at full load only, and away from series capacitors | An earlier prototype. It left out ties, groups and taps, and its factors have rows that were kept |
| All five weights, from factors of the base | Not built: 2.5 times the solves and the memory, for sides of the rectangle that decide nothing |
| Every owner keeps the others' five blends | Not built: 12 MB for each owner of `areas-70k`, most of which have one hard outage |
| **No load and full load, from factors of the base that an owner's outages share** | Kept |

- The change is the difference of the rows that the Jacobian's own code fills, so groups, taps and lost plants need no case of their own.
- A dark bus keeps its base rows. It then hangs on the rest without acting on it, and a large pocket costs nothing.
- A lost tie leaves the neighbour's half in its equivalent, open at the X-node. The sign of the true start must agree, and a mode with under 0.1% of its stiffness left goes to the whole test. At 2%, six of `areas-70k`'s short ties did so for nothing, at 12 MB each.
- At no load the others' loaded equivalents stand in. Where they feel the outage, they are asked whether they have opposed plants, in the curve's first exchange.

**Against the whole test,** with both run on every start of the general path:

| Networks | Shown upper by the small matrix | Of those, failed the whole test |
|---|--:|--:|
| 1,500 random, with a mode allowed to turn at both weights wherever it is felt | About 50,000 | 23 |
| 4,000 random, with that allowed only where it is hardly felt | 123,590 | 0 |
| 2,000 with feeders | 15,192 | 0 |

All 23 lose the island's last held voltage. The neighbours' line charging, which stands in at both weights, then turns the mode at both, just as a lost series capacitor does. That was a wrong guess of mine.
A first count showed 533 more, which were solves that had to begin again and so got no answer at all.

**The gain,** in one process, with nothing else changed:

| | Before | After |
|---|--:|--:|
| `strained-62k`: CPU-s of the owner's own test, in 73 hard outages | 3.2 | 0.32 |
| `europe-13k`: the same, in 22 | 0.21 | 0.04 |

**A start below a nose** needs no whole test either, if the sign turns with the load alone and the others hardly feel it. The whole test failed all 14 such starts in 1,500 fresh networks.
A large owner now also remembers the lower root of its chain, as a small one did, so the flat start that finds it again is not tested again. Together they take `branch-40232` of `strained-62k` from 7 exchanges and 3.2 MB to 4 and 1.1.

Outages that make a neighbour's piece go dark still take the whole test.
