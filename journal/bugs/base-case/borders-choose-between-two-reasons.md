# The borders choose between two reasons

Bug `borders-choose-between-two-reasons`, found by the audit's `--other-cuts`. A base case was a `shortfall` in one cut and `diverged` in another.

**Cause.** Any curve that had passed the headroom before its nose made it a `shortfall`. Whether a curve shows its nose at all depends on the borders.

**Fix.** It is a `shortfall` only if a root lies beyond the headroom. That cures four of the five known seeds. Also counting schedules that pass the headroom was tried, but that calls
a load of a thousand times its size a `shortfall`, where the network could never carry it.

**What that left.** In 753001381 only the losses pass the headroom, and some cuts find that root while others do not. Going by the schedules alone would agree in every cut, but would call every such shortfall `diverged`.

**A second attempt.** Schedules that pass the headroom [count again](shortfall-behind-a-weak-line-is-diverged.md), by a search in lockstep. That does not reach 753001381. Its cuts meet roots with the same deep sag,
but the five signs agree in one cut and turn at the weight 0.5 in others. [Loading from nothing](sound-root-beside-a-resonance-is-refused.md) does not settle it, since that curve turns.
Where the network carries under a tenth of its load, a curve in long steps still decides whether the new search runs.

**Tests.** `ReasonForARefusal.IsThatOfEveryCutUnderTwiceTheLoad`, `test_cuts_agree_on_the_reason_for_a_refusal`, `test_a_sunken_root_beyond_the_headroom_gives_the_reason_in_no_cut` and `test_eight_times_the_load_is_refused_for_one_reason`.

**Since the second attempt.** A model tester of the solver found that 7900070, at eight times its load, is `diverged` in one area and a `shortfall` in two. Before f60c9fe5 it was `diverged` in both.
That was one of 178 overloaded networks. The cause is the test of a tenth of the load: with the headroom searched whatever that test says, both cuts agreed.
But a hurried mistake of units then took 94 exchanges, where 52 are allowed, so distant centers would lose its suspect. That was not kept.

**A third attempt.** Both remains had one cause: the reason rested on what a search happened to see. Each test is now of a figure that every cut shares.

- A root beyond the headroom counts only if no bus has sunk below 0.7 pu. That of 753001381 lies at 0.37 pu, where the losses are those of a collapse. Roots at usual voltages are found in every cut, as solvable base cases are.
- The headroom is always searched, unless Newton's first step asks the units for over ten times their PMAX. That replaces the test of a tenth of the load, which saw only the X-nodes, and the long steps of the model's curve.

| Gate of the search | Of 400 overloaded networks in four cuts each, those whose reason differs | Exchanges of a hurried refusal, at 100 and 1,000 times one area's load |
|---|--:|--:|
| A tenth of the load, or the model's curve passes the headroom | 1 | 45 and 33 |
| A tenth of the load alone | 1 | Not measured |
| Ten times PMAX | 1 | 48 and 35 |

The networks are `--random 61000000 100 --outages 0 --other-cuts 3`, with `--overload` 1.3, 2, 4 and 8. At 10 to 50 times that area's load the exchanges did not change.

**What that left.** The one in 400 is 61000011 at eight times its load, which has another cause. Every cut agrees that the headroom ends at a share of 0.028, but the curve turns before that among tangled limits, and switching finds the state in four cuts of eight.
A flat start and five times the exchanges changed nothing. The schedules alone would decide alike in every cut, but would also call it a `shortfall` when a line gives way long before the units.

**The last cure.** The model's start has plants just at their limits, and its curve turns at a share of 1e-7, with no voltage moving. So the question was never whether a legal state can be found, but whether the network gives way.
It has not if Newton's method, at the end of the headroom, finds a plausible state after each of four rounds of switching, legal or not. That is no search, so every cut agrees. It runs beside the two searches.

| Tried on 61000011, in nine cuts | Cuts that say `diverged` |
|---|--:|
| As before | 4 |
| Following the curve round its turn | 4 |
| Trying other limit states at the turn, up to three times | 4 |
| The start's limit states, if no voltage has shifted by 0.03 | 0, but 61000079 at four times its load then differs by cut: an area sees only half of a tie's angle |
| The start's limit states, however far the voltages move | 0, but a network whose reactive reserve ends first is then a `shortfall` too, which a test caught |
| **Four rounds of switching, each with a state** | 0 |

The test is `test_every_cut_finds_the_state_at_the_end_of_the_headroom`.

**Not taken.** Letting only the first direct solve give a `shortfall` was proposed. A flat start makes no direct solve, so every case whose losses alone pass the headroom would be `diverged` there.

**Cost.** A network that lacks over ten times its PMAX, and cannot carry its load either, is now `diverged` where it could be a `shortfall`.
