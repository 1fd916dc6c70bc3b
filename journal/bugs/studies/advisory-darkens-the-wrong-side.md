# An estimate kept a pocket and darkened the interconnection

`advisory-darkens-the-wrong-side`, found by a model tester of advisory studies.

**How it showed.** An outage cut off a pocket whose load had grown from 100 to 105 MW. The estimate lost 30 MW on the
other side, with the whole absent center. Where the pocket lacks headroom, it invents a `shortfall`.

**Cause.** `last_survivor` in `src/solver/islands/outage_driver.cpp` knows the last survivor by the count of dark buses
and a bound on their load. Once the true part fails that bound, the other is the only one that fits.

**Test.** `tests/study/test_estimates_of_splits.py`.
