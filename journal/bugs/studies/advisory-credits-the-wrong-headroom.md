# An estimate took headroom for proved that nobody has

`advisory-credits-the-wrong-headroom`, found by a model tester of the clients.

**How it showed.** With 110 MW of headroom at the absent center, the loss of 200 or 250 MW was `estimated`, with no
caution. The same readings were published with a `shortfall`.

**Cause.** Both lie in `proved_mw` of `src/study/headroom.cpp`. It is what all other centers gave together, and `cover`
sets it against an outage that takes the third center's unit which gave most of it. `proved_by` also sums only the units
that share the slack, so a pump that trips in the same outage is left out, and a loss of 50 MW proves 275 MW.

**Test.** `tests/study/test_headroom_that_outages_prove.py`.
