# Five signs for the upper branch

> How is a root shown to be upper, whatever the borders, and what does it lose?

**The problem.** A root counted as upper if every voltage rose with the setpoints. Series capacitors make that false on the upper
branch, so the rule had grown allowances, a second test with less load, and a class of *twinless* roots that fell but were
published. Four outages of `europe-13k` and `strained-62k` were such roots: reactive support lowered their voltages. The allowances read
one area's lines, so a border between a small unit and a capacitor got a solvable snapshot refused. And a grid whose last held
voltage was on a weak feeder fell too faintly to be seen.

**The options,** from a central prototype on 1,788 low roots:

| Test | Low roots that pass | Otherwise |
|---|--:|---|
| Every voltage rises with the setpoints | 87 | Rejects ten right states |
| Monotone equations | | Fails 16 of 50 public base cases |
| Count of negative eigenvalues | 0 | Rejects feeders with purely resistive branches |
| One determinant sign, against no load | 60 | |
| **Five signs along (1 − t) J₀ + t J** | 36, of which 1 has ordinary voltages | Kept |

## Across centers

A determinant is the product of the areas' own and the boundary system's. So each area sends five equivalents and five signs.

- The columns are by ln V. A common rise of all voltages is then an exact null vector of J₀, and the equivalent's code keeps row sums, so
  rounding cannot outweigh the tiny reactor that makes J₀ regular with no voltage held. Every bus always has that reactor, so nobody need ask first whether one is held.
- Each rounded matrix travels as its change from the one before.
- The sign at t = 1 is taken afresh. The conductor's own comes from old factors and low-rank updates.

| Base case, snapshot 1 | Exchanges | MB before | MB after | CPU ms before | CPU ms after |
|---|--:|--:|--:|--:|--:|
| `strained-62k` | 5, as before | 1.3 | 2.4 | 476 | 477 |
| `europe-13k` | 5, as before | 3.0 | 5.6 | 684 | 832 |

The times are single runs on a crowded machine, good to about a third. The old test's own exchange and solves are gone, which pays for part.

**For outages that is too dear.** One test is 1.0 MB and 0.2 s on `strained-62k`, and 2.6 MB and 0.45 s on `europe-13k`. A hard outage took 0.1 MB.

| Option | Result |
|---|---|
| Every owner keeps the others' five base equivalents | Not built. Most owners have one hard outage, so it saves nothing |
| The owner blends its own area alone, against the others' true equivalents | Misses a pocket that lies at a neighbour |
| **The same, if the outage changes the stiffness of its X-nodes by under half in every direction; else the whole test** | Kept, for the start of a chain |

The searches come to the same lower root from most of their starts: `branch-7839` took 63 MB, nearly all in repeated tests. The owner now remembers
the roots that failed. A combiner does not, since the X-nodes alone would not tell a small feeder's two roots apart.

## What went

The falls, the allowances, less load, `doubtful`, `twinless` and pockets. The lift toward a twin needed each bus's rise with the setpoints, and
so three more lists between centers. A start with every bus at 1.5 pu needs none, and passes the lift's tests.
Twins above 1.5 pu are no longer published unless the curve leads to them.

The base case chose its searches by the areas' sizes. It now reads the number of ties, which is public. A large network with few ties
therefore pivots before it is refused:

| Refused, in two areas | Exchanges before | After | CPU s before | After |
|---|--:|--:|--:|--:|
| `case_ACTIVSg2000` at 1.3 | 100 | 177 | 0.6 | 1.7 |
| `case6470rte` at 1.5 | 130 | 177 | 0.9 | 2.2 |
| `case9241pegase` at 1.3 | 167 | 198 | 5.9 | 7.9 |

Two tests of the exchanges of a refusal then failed, with 223 for 148 and 859 for 460. So a base case no longer pivots if its curve from no load ends at a steep nose
before 90% of the load. No kept base case is lost by that. The pivoting search also lacked the flat start that a large network's had, which one test needed.
In return random network 500000009 with 8,000 idle buses is solved, which was refused.

## What it loses

These kept cases have a root that fails the test, though a central solver takes it. All have series capacitors near resonance.

| Case | Lost | Signs |
|---|---|---|
| 311718 | `busbar-29` | + − − − − |
| 7677164 | `branch-37` | + − − − − |
| 5081384 | `branch-16` and `branch-29`; `branch-9` and `busbar-3` are collapses | − − + + +, and − − − + + |
| 11768218 | The base case, at 0.33 pu | − − + − − |
| 60132050 | The base case takes another root | + − − − − |

## A loop whose reactances cancel

198014168 has three base roots that are all upper, so no test of a root can choose. The loop is no simple ring: two capacitors stand against
three parallel paths, in two areas. The measure is therefore the least ratio, over all circulating currents, of Σ z|I|² to Σ |z||I|², by inverse iteration.

| Network | Ratio |
|---|--:|
| 198014168 | 0.044 |
| The tightest of MATPOWER's cases up to 25,000 buses, `west-10k` and `stitched-62k` | 0.22 |
| Kept cases under 0.05 | 4 of 273 |

Under 0.05 the model is refused. `split` sees every loop. A center sees only its own, and refuses one only if it cancels with its ties both open and joined. It checks each snapshot
that switches anything in the same way.

For loops across borders the iteration runs over all areas, in up to 13 exchanges beside the base case. That would be dear in every snapshot, so each area
first counts the negative pivots of one real factorisation, which shows whether it is inductive by a margin between all its X-nodes. If all are, no loop can resonate.

| Networks | An area may resonate | Cost of the count |
|---|--:|---|
| Nine large studies | In none | At most 21 ms in one area; 145 ms in all of `continent-250k` |
| 30,000 small random ones | In 2,477 | |

The two of those that `split` refuses were refused by the federation too, as are five kept cases. Of 510 others with such an area, 509 were solved; why the last was refused was not traced.
Counting the pivots of the whole boundary system would take one exchange, and was not built: it must leave out the resistances, and so would refuse damped loops.
