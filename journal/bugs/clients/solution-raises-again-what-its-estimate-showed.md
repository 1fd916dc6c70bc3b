# A late solution raised again what its estimate had shown

`solution-raises-again-what-its-estimate-showed`, found by a model that tested 0.9.0.

**How it showed.** An estimate's overload was acknowledged, and the next estimate had it gone. The first snapshot's solution then raised it again.

**Cause.** The newer estimate had ended `has_been_now`, so the older solution passed for a new change.

**Fix.** An alarm keeps the time up to which a present violation is no news. A source from before the list that was acknowledged must also be worse than the last raising.

**Test.** `tests/api/test_estimates_in_the_live_list.py`.
