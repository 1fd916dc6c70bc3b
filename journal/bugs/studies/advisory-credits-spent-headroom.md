# An estimate credited the absent center with a third one's headroom

`advisory-credits-spent-headroom`, found by a model tester of advisory studies.

**How it showed.** With 130 MW of headroom in all, 125 MW more load and the loss of 20 MW were `estimated`, and the base
case had no caution.

**Cause.** `cover` in `src/study/headroom.cpp` takes what a third center adds from the slope of its equivalent. A unit
at its PMAX has no slope, though it gave most of `proved_mw`.

**Test.** `tests/study/test_headroom_that_others_gave.py`.
