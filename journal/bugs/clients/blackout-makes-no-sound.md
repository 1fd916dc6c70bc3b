# A blackout made no sound

`blackout-makes-no-sound`, found by a model that tested 0.9.0.

**How it showed.** With 300 of 320 MW dark, the console showed a red banner and played nothing.

**Cause.** The horn followed only the rows.

**Fix.** It also follows each caution of the level `alarm`, and sounds again if its count rises.

**Test.** `tests/api/test_console_of_constraints.py`.
