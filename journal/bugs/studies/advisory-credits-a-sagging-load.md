# An estimate took a load's fall for headroom

`advisory-credits-a-sagging-load`, found by a model tester of advisory studies.

**How it showed.** With 60 MW of headroom at the absent center, the loss of 85 MW was `estimated`.

**Cause.** `proved_by` in `src/study/headroom.cpp` allows 5% for what the network draws less. A unit's loss took 57 MW
off a load by its voltage, so 43 MW proved 95.

**Test.** `tests/study/test_headroom_that_others_gave.py`.
