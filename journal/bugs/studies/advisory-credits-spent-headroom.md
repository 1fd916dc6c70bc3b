# An estimate credited the absent center with a third one's headroom

`advisory-credits-spent-headroom`, found by a model tester of advisory studies.

**How it showed.** With 130 MW of headroom in all, 125 MW more load and the loss of 20 MW were `estimated`, and the base
case had no caution.

**Cause.** `cover` in `src/study/headroom.cpp` takes what a third center adds from the slope of its equivalent. A unit
at its PMAX has no slope, though it gave most of `proved_mw`.

**Fix.** The ties show how much more this center draws than in the latest solution. What the slopes do not explain of
that has been spent by somebody, and comes off the proof.

**Cost.** After a change of readings, fewer outages may be `estimated`. With unchanged readings, an outage that the
latest solution solved needs no proof.

**Test.** It failed before the fix: `tests/study/test_headroom_that_others_gave.py`.
