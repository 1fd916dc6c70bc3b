# An estimate took headroom for proved that nobody has

`advisory-credits-the-wrong-headroom`, found by a model tester of the clients.

**How it showed.** With 110 MW of headroom at the absent center, the loss of 200 or 250 MW was `estimated`, with no
caution. The same readings were published with a `shortfall`.

**Cause.** Both lie in `proved_mw` of `src/study/headroom.cpp`. It is what all other centers gave together, and `cover`
sets it against an outage that takes the third center's unit which gave most of it. `proved_by` also sums only the units
that share the slack, so a pump that trips in the same outage is left out, and a loss of 50 MW proves 275 MW.

A DC line that exports the lost unit's power does the same.

**Fix.** An outage proves nothing if it also takes a DC line, or a unit that shares no slack. A proof does not hold for a
stage that may have lost one of the units that gave it: a split, a third center's own outage, or a later round, in which
a third center's scheme may have tripped one.

**Cost.** More outages are `undetermined` where the asker has no headroom. It was measured together with
[the fix for a third center's headroom](advisory-misses-a-hidden-limit.md).

**Test.** `tests/study/test_headroom_that_outages_prove.py`. The cases of a split and of a later round have none.
