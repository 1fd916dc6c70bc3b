# What the lanes wait for

> The fast path's profile is flat in every long list. What could still be taken off it, and why not a new design?

## The problem

A warm snapshot of `faults-65k` took 62 CPU-s of batches in `solve_study`, and 46 more for 214 hard outages. No function had over an eighth of the batches.
These shares come from sampled stacks of every third to twelfth batch, on busy Zen 5 cores. `areas-70k` has the once-only work of each owner in a twelfth of its list.

| Share of the batches, % | `faults-65k` | All outages of `stitched-62k` | `continent-250k` | `areas-70k` |
|---|--:|--:|--:|--:|
| The owners' solves | 35 | 33 | 25 | 3 |
| The other areas' solves | 19 | 17 | 23 | 17 |
| Trial reads, and the solves that spare them | 11 | 11 | 4 | 1 |
| Ladders | 6 | 0 | 1 | 0 |
| Proposals | 2 | 0 | 0 | 15 |
| Later questions from an anchor | 2 | 3 | 5 | 4 |

Dense products with equivalents and fronts are 6% of the first and a third of the last.

## What was changed

Programs ran at the same time on the same four cores. Like runs differ by up to a tenth, so counts are given where there are any.

| Change | By itself |
|---|---|
| A held solve of up to eight iterations spares a trial read, where four did. An outage that is only weak elsewhere may be spared too | 130 trials for 370 in `faults-65k`. Its batches take 0.90, and those of all `stitched-62k`'s outages 0.87 |
| An area's margin for switching a plant narrows with its X-nodes' weight | In an eighth of `areas-70k`, 9 outages had stalled at 9e-6 pu in some area, and gone to the general path. Now none |
| A gap that is too wide to close, and has gained less than 1.5, asks for proposals | In a fourteenth of it, 7 outages run out of exchanges, for 15. With the last row, about a fifth fewer are hard |
| A proposal starts from the held state and its modes, with responses that all questions share, and is not judged as a result | 10.0 million buses swept for 14.7, and 3% off those batches |
| The sweep's tables are packed in its own order, and the buses in double precision follow each stage | With the next: an evaluation of 19,812 buses takes 27 ns a bus for 38 when held |
| An owner's lane needs no double precision while its residual is over 0.003 pu, or once it has stopped | The owner's takes 30 ns for 46. Without this row, about 34 |
| The forward solve takes each neighbourhood's twigs and trunk together, and fetches the next | 14.1 ns for 15.9 there, and nothing in small areas |
| The test for twists first finds the strained lines of all lanes together. The contrary lines' steps lie in rows. An owner packs its own boundaries together | Under 1% each |

The last four rows took the batches of `faults-65k` to 0.92, so all take 0.83. They gain nothing on `stitched-62k`, whose areas fit the cache.

**Why eight iterations.** A read is Newton's method from the base voltages. In one dimension, that converges to the same root whenever steps with the first Jacobian converge at all.
In many, Kantorovich's condition is a first contraction of a quarter, which takes a residual of 0.5 pu to the tolerance in eight steps. The held solve must also show no weakness. This is an argument and no proof, as it was for four.
All 240 trials that are now spared had come back. One that had not was of an outage with a ladder, and those are always tried.

**The stall.** Once a plant has switched, a mismatch counts times the weight of the ties. A plant that stood 4.7e-6 pu past its limit was too near to switch, and too far for the case to end.

**The misses.** Samples by instruction showed that a quarter of a sweep waited for small tables that were indexed by position: a gain, a plant's number, a unit's share.
Half of the time in double precision waited for base voltages and admittances. Earlier tries of prefetching had fetched only the lanes' own rows.

## What lost

Kernels were compared in one process, with the variant drawn for each iteration. The first two are in `experiments/lanes/backward-by-runs.patch`, against d9a0cbfa.

| Idea | Result |
|---|---|
| The backward solve by neighbourhoods too | 14.9 ns for 14.4 in the large area, and 6.9 for 6.2 in a small one |
| Prefetching its sides, steps or factors | 14.4 to 15.2 |
| A whole group takes no double precision while any lane is far out | One diverging lane kept the others from ending, and 12 more of 5,500 outages were handed on |
| In an area with a high impedance, no further iteration if the lost lines add little to it; and no further passes once a residual stagnates (`experiments/lanes/earlier-ends.patch`, against 60717d22) | The owners sweep 24.4 million buses for 24.8, in a seventh of the list. That is not worth two weaker guards of accuracy |
| Proposals after a first gap of 0.005 pu, or a later one of 5e-4 that gained under 5 | In a fourteenth of `areas-70k`, 152 exchanges for 156, 2% more bytes, and as many hard outages |
| Asking only the areas with a tenth of the gap | 174 exchanges, and 45 hard outages for 35 |
| Leaving proposals once the gap is under 1e-4 pu | The gap jumps back to 2e-4, and outages take more exchanges |

## Designs that were counted, and not built

A group sweeps 324 million buses in a warm snapshot: 132 in the owners' first solves, 29 in their later ones, 132 in other areas, 18 in ladders, and 13 for proposals and reads. Lanes that still move do 71% of that.

| Design | Why not |
|---|---|
| Inner iterations in a window | A first solve takes 4.0 sweeps, and would take about 2.3, and three inner steps. The top of the tree makes each cost over a quarter of a sweep. That is 6% of the batches |
| A second-order start for other areas, from a few directions of each question | It would save about 35 million sweeps, and its basis and its sums would cost 27 |
| One walk for the backward solve, the sweep and the forward solve | An iteration's kernels take 60 ns in a small area and 65 in the largest, so memory is no longer what they wait for, unless all cores do the same |
| Solving equal outages once | 8.6% of the faults repeat another's change, and none of the hard ones does |
| Keeping the weakest faults in the lanes | Of the 89 solvable hard faults, about 35 are too weak. They would need 15 to 40 iterations for the root and for each ladder, and a trial read: about what the general path takes |
| A ladder that all areas climb | 20 faults dip at the ties or toward a frail bus. They cost about 5 CPU-s, and their ladders would cost some of that |

The other solvable hard faults are 12 avalanches of plants, 8 whose limits may allow several states, and some 14 with other doubts.

**What a last iteration is for.** In a fifth of all sweeps, a held area's first evaluation leaves 1e-5 to 3e-4 pu, and its second 1e-8. A bound on the step from the forward solve alone would end those
after one, and save about 4% of the batches. It needs each bus's response in the norm of the remainder, which nothing computes today. In a tenth, one lane gains only two or three times in each iteration, and fifteen wait.

**Wrong guesses.** I expected one large item. There are twenty of one or two percent. The floor of 45 CPU-s that the manual gave included those, and the iterations alone need 14.

## Beside lightsim2grid

[The manual](../../../docs/performance.md#beside-lightsim2grid) has the ratios. They are from one run of `bench.peers STUDY --peers lightsim2grid --repeats 2 --sample 8` for each list, with the better of the peer's two times.
The worse were 247 s and 2,850 s. Of 18 states that were compared, 13 agreed, and in five the peer broke the slack's rule. Several of its modes with the other ordering were given up in their trials.
The federation took 160 CPU-s for `faults-65k` on those cores, where `solve_study` took about 100.
