# A conductance on an open tie lifted the bound on the slack

`open-tie-lifts-the-slack-bound`. A model that tested 0.9.0 found it.

**How it showed.** A study opened the asker's end of a tie, and gave its section a conductance, which loaded the neighbours. 60 such
studies took the slack to 0.49, and gave PG and PMAX of all four of a neighbour's units.

**Cause.** The asker read the slack from its own states, and has none in an island without a bus of its own.

**Fix.** [Each area bounds its own slack](../../decisions/snapshots/a-span-in-place-of-a-censor.md), in each of its islands, and has
no limits beyond that in the equations. That page has the cost.

**Tests.** `test_an_island_without_the_asker_is_bound_too` in `tests/study/test_slack_bound.py`, and `tests/study/test_limits_beyond_the_span.py`.
