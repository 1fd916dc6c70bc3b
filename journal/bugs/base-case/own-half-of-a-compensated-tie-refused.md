# Unequal halves of a tie got a snapshot refused

`own-half-of-a-compensated-tie-refused`. A model tester of the solver's fixes found it. The new test of a root's branch had caused it, and it was never released.

**How it showed.** One owner declared a tie's line as its half, and the other its capacitor. At 30 degrees across the tie, every snapshot was `diverged`.

**Cause.** The line's half had 58 degrees, and a half past 45 made a root implausible.

**Fix.** Such a half is now only a sign of the lower branch. [Less load decides](tapped-series-compensated-line-refused.md). Such a network pays those exchanges in every base case.

**Test.** `tests/solver/test_base_cases.py`.
