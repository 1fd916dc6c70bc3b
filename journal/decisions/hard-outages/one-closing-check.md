# One closing check for outages

> What shows that a state is connected, or where a curve first turns, and what does that cost?

## The problem

Three rounds of patches to the general path had each left a tail. Which rules judged a nose depended on three size classes, so idle buses
changed verdicts: `case59-corridor` had a margin of 0.76 for 0.52, and `case300` at 1.03 times its load 0.79 for 0.69. The classes crossed between
centers in every snapshot. A dozen places could make a verdict, and none could say whether a state was connected.

## The design

Searches give a `Candidate`. Only `ClosingCheck` can construct a `Verdict`, and a `Chain` grows only through `are_linked`.
[method.md](../../../docs/method.md#the-closing-check) has the rules. Choices on the way:

| Question | Chosen | Other option, and why not |
|---|---|---|
| Check after the old long steps, or replace them | The owner plans waypoints itself, and they are the chain | Checking afterwards traces the curve twice, and the trace was most of a collapse's CPU. Not built |
| The Newton step of a link | From the second-order remainder, with each end's own factors | A step in the other end's limit states needs two more Jacobians of every area. The signs in those states follow from the test of the plants. Not built |
| Exchanges for a link | The owner predicts the boundary's miss from its own area, and asks again only if the others move it | Always two. Not built |
| Jacobians in lockstep, with many ties | Updates, and whole ones after a stall | Whole: two collapses of `west-10k` took 62 MB for 6, with the same margins |
| What chooses the effort | The ties, and the owner's buses with a load or a unit | See below |

## What failed, and wrong guesses

- **Searching only where the owner has a capacitor, or the turn is flat.** Of 93 steep turns in random networks whose owner had none, no root lay beyond any. Yet
  four kept cases lost their roots. So a small owner always searches. It cannot know that its neighbours are large, which costs: 18 exchanges for 2 in a synthetic study.
- **A turn that the owner finds alone** was believed once the point beyond it had the other sign. In 411006210 a neighbour's plant had left its limit just before, and there was no turn.
  Both sides of such a turn must now lie within 0.001 of the share from the curve.
- **Two sides within 0.01 pu** show no turn on a flat curve: in 84000056 they were 0.11 of the share before it. Their gap now counts against the margin's accuracy.
- **The plants that either tangent would switch** are too few. In 500000038 one plant left its limit at once, so the start's tangent told nothing, and the link reached
  another legal state 0.0014 pu away. Each tangent is now also tried from the other end.
- **Three digits of the plants' response** hid a turn between the last regulating plant and the next, in 720001973. An area in which no other plant holds a voltage now gives five.
- **Halving** does not part two plants that hand over across no impedance. Lockstep's own points now choose the middle, and states within 1e-4 pu and 1e-4 of the share are one.
- **Deleting the tracer's jump past a switchback** changed none of 8,900 base cases and minor islands, but lost the base case of 81000074. It stays, for base cases alone.
- **A voltage that falls to nothing** was taken to fall as a square root. In 500001534 it decays, and the margin was 0.25 for 0.34. That is now `undetermined`.
- **A leap from a vertical start** to the setpoints counted as connected. In 720002968 the curve runs the other way. What follows such a leap is now only a search.
- **The estimate of work** charged every question for reducing the boundary system, which updates spare. With five times the questions, the bound on a snapshot cut short a dozen outages of `continent-250k`.
- **A plan crept up to a smooth nose** in ever shorter steps. It now stops where the growth of its tangent foretells one.

Gone are doubtful, flat and contested noses, probes, paired brackets, the second walk of a root, the search for a last state, and the three flags.

## What it costs

The hard outages of one snapshot, by `solve_study STUDY --snapshots 1 --threads 5`, against `7dbb7d4`. These are single runs on a crowded machine, so the CPU times are good to about a third.

| Study | Hard outages | Exchanges, before | After | MB, before | After | CPU-s, before | After | The fast path's CPU-s, before |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `stitched-62k` | 3 | 9 | 11 | 0.2 | 1.1 | 0.3 | 0.8 | 5.5 |
| `west-10k` | 13, now 14 | 101 | 158 | 7.7 | 17.6 | 2.0 | 4.4 | 5.6 |
| `europe-13k` | 11 | 126 | 155 | 17.7 | 66.5 | 8.5 | 17.0 | 5.4 |
| `strained-62k` | 50, now 51 | 106 | 231 | 3.5 | 43 | 8.5 | 28 | 7.4 |
| `continent-250k` | 112 | 277 | 405 | 43 | 468 | 62 | 217 | 134 |
| `case300` in five areas | 87, now 111 | 4,729 | 4,680 | 239 | 157 | 22 | 11 | |

So a large network's hard outages cost two to three times as much, and the aim of a quarter more in all is missed wherever they are many. A third of that on `europe-13k` and `strained-62k` is the search
for an upper root in the four outages that end on the lower branch. Most of the rest is the other areas' work: every area answers at every waypoint and about every link, however little it moves.
On `continent-250k`, 19 outages that were solved fail the test of the upper branch, and are `undetermined`. The search for their twins took 18 CPU-s and 65 MB each, which starved at least three ordinary outages of their owners' bound on work. So with over 1,000 ties that search no longer runs, and the estimate of work is lower. Only that study's row was measured after both changes.
Letting a distant area answer for a whole chain at once is the next step. In 2,000 small random networks a solved hard outage takes 4.8 exchanges for 10.3.

The folder `solver/continuation` was to end shorter than its 7,771 lines, and has about 7,880.
