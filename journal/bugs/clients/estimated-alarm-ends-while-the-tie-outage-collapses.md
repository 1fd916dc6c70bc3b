# An estimate's alarm ended while its tie's outage collapsed

`estimated-alarm-ends-while-the-tie-outage-collapses`, found by a model that tested 0.9.0.

**How it showed.** The absent owner returned, and its outage now collapsed. The alarm ended, as "its worst outage has left the list".

**Cause.** The estimate had studied that outage under a key of its own, which no solution has.

**Fix.** The alarm saves the owner's key.

**Test.** `tests/api/test_estimates_in_the_live_list.py`.
