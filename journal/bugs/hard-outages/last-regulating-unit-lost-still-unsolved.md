# Losing the last regulating unit still left outages unsolved

Bug `last-regulating-unit-lost-still-unsolved`, found by a model tester of the solver's fixes.

**How it showed.** The only unit that held a voltage tripped, and another could hold it near 1 pu. Networks of four and of three
buses were left `undetermined`, and one of seven was called a `collapse` at 0.48. The last two needed idle buses, which make a network count as large.

**Cause.** As for [the base case](../base-case/solvable-base-case-refused-between-two-roots.md), the searches end with every plant at a
limit. A first guess, that the collapse was never put in doubt, was wrong: the search for a sound root ran, and failed.

**First fix, in part.** The same last resort, from the turned-down root or else from the outage's start, if no voltage is held there.
It solved the networks of four and seven buses. In that of three, switching went round in a circle from both starts. Relaxation in place of
switching did not cure it, and lost the seven buses again. So did starting from a plain Newton root.

**Fix.** [Each plant is tried](../base-case/one-regulating-unit-base-case-refused.md) as the one that holds its voltage.

**Tests.** `tests/solver/regressions/last-regulator-root-at-limits`, `last-regulator-curve-turns`, `last-regulator-hands-over`, and `NarrowRanges.LetAnotherUnitTakeOverFromOneThatTrips`.
