# A lost unit covered its own loss

`advisory-counts-a-lost-units-headroom`, found by a model tester of the views.

**How it showed.** The loss of a unit at 220 of 400 MW was `estimated`, with 200 MW of headroom elsewhere.

**Cause.** The present centers' spare headroom was that of the base case.

**Fix.** What an outage may stop or cut off no longer counts. For this center those are the listed units, any that fit
in the generation gone dark, and all if a scheme or switch acts. Another center counts for nothing in its own outages
and in splits. Two leads were mended with it. Equal tie flows no longer lift the doubt, since a third center may have
redispatched. And the second try without capacitors listed each headroom twice, which has no test.

**Cost and limits.** More outages are `undetermined`, but only among those that take a stand-in past its told headroom.

On 30 fresh random networks with 2% more load, that was 19 of 3,224 solved outages, for 9 before.

**Test.** `tests/study/test_estimates_after_own_changes.py`.
