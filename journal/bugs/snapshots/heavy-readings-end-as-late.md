# Readings that are only somewhat too heavy are refused as `late`

Bug `heavy-readings-end-as-late`, cured in two steps. This is the first, and [the second](../../decisions/base-case/refusing-sooner.md) leaves only networks with opposed plants slow. It is what remains of [a find](impossible-readings-end-as-late.md) by a model tester of the whole cluster.

**How it showed.** With 300 ms between centers, ten times one center's reactive load ended as `late`. About 90 exchanges fit, and the refusal took 142. A minor island with no solution delays its snapshot in the same way.

**Cause.** Where there is no solution every search runs to its end, and most ran in a row: the direct solve 23 exchanges, the model's curve 18, relaxation 11, the curve from no load 16, the upper twin 31, Newton's method 29 and each plant's trial 13.

**Fix.** After 12 exchanges with no solution, or 32 with many ties, the later searches begin beside the first. Each keeps its findings apart until its turn, so the order of results is unchanged.
A search from the last solution that nears the end of the slack's range begins again alone.

| 14 sets of heavy readings, 150 buses in three areas | Exchanges | Over 90 | MB |
|---|--:|--:|--:|
| Before | 94 to 237 | 14 | 2 to 11 |
| Early searches | 44 to 179 | 7 | 2 to 12 |
| And the restart alone | 44 to 179 | 6 | 2 to 12 |
| And a preview, not kept | 44 to 112 | 4 | 6 to 16 |

**Cost.** A search that is not needed has cost its work and bytes, so those of many attempts run early only with up to 100 ties. A base case that is solved within 12 exchanges asks nothing more.

**What remained.** Just past the nose the fallback runs, and takes 80 to 140 exchanges. One attempt of Newton's method can take 80, and so can one drawn curve. Each step needs the last, so only less reach would shorten those.
Six refusals of `case118` in three areas take 71 to 151.

**What failed.**

- Ending every such search by the clock [called solvable networks unsolvable](../base-case/haste-publishes-a-solvable-island-as-unsolved.md), and was undone. `late` claims nothing.
- [Two searches beside the first](../base-case/unsolvable-minor-island-refuses-the-snapshot.md) only took the case from 260 exchanges to 190.
- A preview ran all the fallback's starts and draws early and side by side, and the fallback was skipped if that met no root. It sent up to four times the bytes. Two tests of the privacy audit failed,
  since one exchange held more questions than ties and outages explain. That is probably why an earlier form with three times as many draws at once failed two as well.

**Tests.** `ABaseCaseWithNoSolution.TakesLittleLongerThanItsLongestSearch` counts exchanges. In `tests/round/test_distant_searches.py` the reactive load passes, and so does three times the active load at 400 ms.

**Later searches.** Loading in lockstep first ran after all others, and took the reactive case from 64 exchanges to 98, which its test caught. It now runs beside them, and not after a plain collapse.

## With opposed plants

One bare capacitor between two plants of `case6470rte`, with a tenth of its reactive reserve, made its ordinary base case take 856 exchanges in eight centers, and 28 CPU-s in one.
A trace showed why. Switching stopped after five rounds, and needed seven. Relaxation ended at a root that was not sound, the 64 draws took 242 exchanges and the trials 92, and after the direct solve all of it ran again.

| Change | Gain by itself |
|---|---|
| Switching goes on for seven more rounds, beside the relaxation, and its root comes first | 856 exchanges and 453 MB become 28 and 1.3, and 28 CPU-s in one center 0.2 |
| A draw gives up if 12 steps have not taken it past a tenth of the way. If three quarters of them do, no more follow, and no trials | From the trace: about 300 exchanges fewer in each sequence that fails |
| The sequence runs once, unless it met no power flow from its start | From the trace: 423 fewer, where it fails and another search succeeds |

Steps are counted, and not bytes, since a bound on work would let the borders choose among legal states. Of 1,840 draws that arrived after their twelfth step, in 2,800 random networks and the kept cases, none had been that slow.
In the French case 63 of 64 were.

**Cost.** With the question about the reactances, the mean of 1,000 random base cases rose from 29.1 exchanges to 32.0, and from 0.47 MB to 0.68. Where switching settles in its sixth to twelfth round, that state is now published, and the relaxation's may have been another.

**What remains.** The sequence still comes before the other searches, which are longer among opposed plants too. With 2%, 10% and 50% more load that case is refused in 362, 188 and 300 exchanges,
and without its capacitor in 196, 198 and 326. The middle one took 696 before these bounds. Between distant centers such a refusal can still be `late`.

**Tests.** `tests/solver/test_opposed_plants_among_many.py`.
