# Sparing distant areas

> Why did one hard outage of `areas-70k` send 12 MB, and which areas need not hear of a point?

**The problem.** In the first 3,000 outages of `areas-70k`, 60 hard ones sent 725 MB, and the other 2,940 sent 175. Counting each question by its kind gave:

| MB | Before | After |
|---|--:|--:|
| Whole Jacobians, unrounded and from every area, once an owner wanted any | 328 | 29 |
| Blends | 146 | 24 |
| Links | 103 | 14 |
| Steps along the curve in lockstep | 58 | 2 |
| Waypoints | 62 | 17 |
| States that may be the result | 25 | 25 |
| Newton's steps of searches | 1 | 57 |
| **All; questions** | **725; 94,000** | **168; 34,000** |

Newton's steps grew because one outage, `undetermined` before and after, used to be cut short at its 100 MB. It now makes all its searches in 64 MB.

**Four changes,** each of which has its own rows above. Weighed dips and the owner's own lockstep came in the same hour, and have a part in the links and the steps.

1. [The start's branch by a small matrix](the-starts-branch-by-a-small-matrix.md): the blends.
2. In a large island a whole Jacobian travels rounded, and only if it has moved by 0.6%, as in a base case.
3. A link's question names its two ends by their IDs. It used to repeat the last move of each.
4. An area is spared a point that moves its X-nodes by under 0.0005 pu from where it last answered, and no tie's reactive flow by 0.05 pu. Those are the detours that a span already lets pass unseen.

**What keeps the fourth safe.**

- Every area answers at every state that may be the result, and one link covers all that it was spared.
- An area with a bus near its nose is never spared. It says so in its equivalent, so no path depends on which answers an owner happens to have.
- Nobody is spared in an island with [opposed plants](../../bugs/hard-outages/a-spared-plant-touches-its-limit.md). That rule came later, after a wrong answer.
- My first form measured only the move since the last answer. A neighbour that the outage had taken to its nose was then spared the corrections there. So the area must also lie within 0.004 pu of the base case, which is the dip that a firm area bears.
- A link is skipped only if its tangents and misses are as short, since two near ends can hide a detour.
- A spared area's flows are its last answer's, to first order. If it is first asked when a last state is concluded, and a plant has switched, the state is corrected.

| Option | Result |
|---|---|
| Writing the expected flows into the area's answer, as a prototype did | Not needed: the equivalents bring every area to one origin anyway. It also broke the coding of flows as changes |
| Frailty from the batches' answers | A sibling that takes a batch over has none, so the path would depend on timing |
| Sparing areas the corrections of the final state too | Not built. It could save half of those 25 MB, for one more exchange in most outages |

| Hard outages, in one process | MB before | MB after |
|---|--:|--:|
| `europe-13k` | 54 | 26 |
| `members-120` | 50 | 18 |
| `strained-62k` | 20 | 14 |

No verdict changed in those four studies.

**A wrong margin.** The second change also rounded the Jacobians with which a turn is reviewed, and rounding could then feign that turn again. `AmongManyTies.AWideBorderFeignsNoTurn` showed it on main, since I had run only a part of the tests.
A review, and whatever follows a failed review or a stalled lockstep, has exact Jacobians again.

**Whole Jacobians did not help a slow correction.** Two corrections that did not halve the error made every area send them for the rest of the outage. On the 13 dearest outages of `areas-70k`:

| After two such corrections | MB | Exchanges | CPU-s of new reductions |
|---|--:|--:|--:|
| Whole ones from all | 140 | 341 | 13.2 |
| Only from areas that have moved by 0.004 pu | 5% fewer | 341 | 13.0 |
| Only where a row has moved by a quarter | 111 | 343 | 11.4 |
| Only after a third such correction | 124 | 343 | 9.7 |
| **None** | 60 | 346 | 7.7 |

Those corrections are slow because plants keep switching, which no Jacobian foresees.

**Two more faults reached main.** An owner whose ties are all open at their far ends has X-nodes and nobody to ask, and the equivalents read the last of no areas, which crashed its replica. No random network has such a tie.
And where the spared areas' small plants were all that held a voltage, outages were left `undetermined`, so nobody is spared while the owner holds none.

**Where it stands.** In the first 8,000 outages of `areas-70k`, the hard ones send 0.27 GB, where 0.8.0's sent 2.3. With the fast path's 0.45 GB and 0.22 for the equivalents and the base case, that is a third of the bytes and not the fifth that was wanted.
Those two are now most of it. Of the hard ones' bytes, 0.08 GB are one outage's searches, which move every area.
A distant area still joins about four exchanges of the final state and one link, not two in all.
The owners' largest costs are passes over the whole boundary system: 20 CPU-s of steps, 23 of taking in answers and 19 of reducing anew, of 142.
