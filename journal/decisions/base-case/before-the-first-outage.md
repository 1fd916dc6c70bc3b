# The work before the first outage

> What can be cut from the time in which no outage is being solved?

## The problem

Opening the snapshot, the base case, the equivalents and each owner's reduction come one after another, and most cores wait meanwhile.
`solve_study STUDY --drift 1 3 --outages 1` gave them a critical path of 0.2 s in `stitched-62k`, 1.2 s in `continent-250k` and 1.5 s in `areas-70k`.
The profile is flat. Its largest part is the test of the branch, with half of the base case.

## What gained

CPU time for one snapshot of `stitched-62k`, with both programs sharing one core of a busy machine. Single runs differed by a fifth.

| Change | Phase | Before, ms | After, ms |
|---|---|--:|--:|
| The test for resonant loops first shorts all buses that lie over one line from a capacitor. Eight of nine areas with capacitors pass so; with no line, seven | Opening | 49 | 21 |
| Dijkstra's method passes chains without its heap | Equivalents | 101 | 92 |
| That, one packing of the network less, and admittances that are turned once for all five blends | Base case | 356 | 306 |
| Small members are eliminated with their host, in one front (`members-120`, two runs) | Owners' reductions | 616, 544 | 384, 423 |

Together that is about 2% of a snapshot's latency.

## What did not

| Idea | Result |
|---|---|
| Six other rules for the order of elimination | Counted: at best 7% fewer operations in `areas-70k`, and 11% in `stitched-62k` |
| Vectorised assembly of the fronts | 2,767 samples to 2,586. It waits for memory |
| BMI2 instructions in the bit stream | 3,837 samples to 3,752. Each code waits for the length of the last |
| Solves for a plant's response that visit only the rows they need, in `experiments/linear-algebra/partial-solves.patch` | Slower: 210 to 302 ms, and 350 to 568. The guess was half. A whole pass streams through the factors, and a list of rows does not |

Distant areas could answer a hard outage by the linear bound. In four studies, 48 to 89% of their questions lay within 1e-3 pu of the base state with no plant switched, and took
18 to 72% of their time. That was not built, since asking them less often saves the same time.
