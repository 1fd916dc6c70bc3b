# A neighbour's error made a sound center unbalanced

`neighbours-error-makes-a-sound-center-unbalanced`, found by a model tester of studies and alarms.

**How it showed.** A neighbour's wrong load or breaker status gets a center with exact data blamed as unbalanced, with a critical alert.

**Cause.** The solved export was taken for that of the readings, though the solution darkens load or draws it at another voltage.

**Fix.** Before it blames a center, the check allows for dark load and units, stopped DC lines, and what depends on the voltage.

**Cost and limits.** A center whose own breaker status darkens its load now `differs`, beside the caution for the dark load.

**Test.** `tests/api/test_whose_data.py`, which fails with 0.7.0.
