# A blackout raised no alarm

`blackout-raises-no-alarm`, found by a model tester of studies and alarms.

**How it showed.** With 300 of a center's 320 MW dark, its alarms, events, history and alerts are those of a secure grid.

**Cause.** The summary of alarms had no word for the base case's dark or unsolved load.

**Fix.** The replica lists it among its cautions, in `src/api/alarms/cautions.cpp`, which every view and the alerts show.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
