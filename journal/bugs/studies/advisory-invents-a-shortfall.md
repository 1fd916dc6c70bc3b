# An advisory study invented a shortfall

`advisory-invents-a-shortfall`, found by a model tester of studies and alarms.

**How it showed.** An advisory study takes rounded headroom for exact, calls a solvable outage a shortfall, and fails once that unit really trips.

**Cause.** The headroom is told rounded down to a power of two, and was taken for exact.

**Fix.** The stand-in has twice that. Giving it to all its units put a tie 16 MW out in an existing test, so past the told range only as small a share
goes on as can give it. An outage that had no solution in the latest solution is never estimated, and another new verdict is withheld while no tie's
flow has changed.

A model tester of the core later found that a stand-in stopped at a slack of 0.99, though a reference unit with no output goes to 1 or past it.
Its stand-in is now such a unit too.

**Cost and limits.** This left `advisory-misses-a-shortfall` and `advisory-invents-a-collapse`.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
