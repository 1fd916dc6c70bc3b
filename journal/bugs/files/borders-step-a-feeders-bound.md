# The borders can move a feeder's bound by a step

`borders-step-a-feeders-bound`. A model that tested the cures for 0.10.0 found it. It is open.

**How it showed.** A pocket had 119.2 MW of load, and boundaries of 66 and 34 MW without a range. The loss of the greater was `solved` in one center, and a `shortfall` in two.

**Cause.** [The bound](pocket-is-lit-by-half-its-need.md) goes by the ratio of two sums, in steps of √2. Members tell their terms only to 1 in 64, so within 3% of an edge the step can differ.

| Weighed | Against |
|---|---|
| No steps, which was built first | The cut moved the voltages wherever a feeder stood at its bound, and still decided verdicts within 3% of it |
| Finer sums near an edge | It breaks the promise of 1 in 64 |
| Rounding each load, and telling exact sums of those | No cut would show, but a sum of many is finer than 1 in 64 |
| The largest unit and flow in place of sums, which no cut changes | The loss of a farm of many turbines would be a false `shortfall` |
| No bound, as in 0.9.0 | That passed a blackout for secure in every cut, which is worse |

A stated `pmax_mw` avoids it.

**Test.** `test_a_feeders_bound_is_the_same_in_every_cut`, marked as open, in `tests/solver/test_parts_judged_before_the_islands.py`.
