# An estimate kept a pocket and darkened the interconnection

`advisory-darkens-the-wrong-side`, found by a model tester of advisory studies.

**How it showed.** An outage cut off a pocket whose load had grown from 100 to 105 MW. The estimate lost 30 MW on the
other side, with the whole absent center. Where the pocket lacks headroom, it invents a `shortfall`.

**Cause.** `last_survivor` in `src/solver/islands/outage_driver.cpp` knows the last survivor by the count of dark buses
and a bound on their load. Once the true part fails that bound, the other is the only one that fits.

**Fix.** With other readings than the last solution's, the count alone must single the part out, and only then is its
lead tested. With the same readings the true part always passes the bound, so the bound may still help to find it.

**Not chosen.** Knowing the part by its unchanged load fails where both sides had the same load.

**Cost.** After any change of readings, a split with equally many own buses on both sides is `undetermined`.

**Limit.** A study whose switching swaps the two sides' counts could still mislead it. That was not tried.

**Test.** `tests/study/test_estimates_of_splits.py`, the tester's own case, which failed without the fix.
