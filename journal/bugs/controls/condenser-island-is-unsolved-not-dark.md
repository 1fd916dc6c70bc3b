# An island whose condenser watches another was unsolved, and not dark

`condenser-island-is-unsolved-not-dark`. It is what [an earlier fix](condenser-that-watches-another-island-throws.md) left.

**How it showed.** A farm of 5 MW with only such a condenser had no solution, so its load was not reported as lost.

**Cause.** The area counted the condenser as a unit that holds a voltage, before the islands were known.

**Fix.** If either bus reaches no tie, the topology step ends the unit's regulation, so pockets and schemes see that too. If both do, the half names the
pieces that its units watch, and the driver counts them only in an island that has one of those.

Counting no remote condenser at all would need no message, but would darken an island that an idle unit carries through its step-up transformer.

**Test.** `test_an_island_whose_condenser_watches_another_is_dark` in `tests/solver/test_parts_judged_before_the_islands.py`.
