# A study judged changes by the curve

`study-judges-changes-by-the-curve-and-not-the-snapshot`, found by a model tester of studies and alarms.

**How it showed.** A study checks changes against a unit's curve, not the snapshot's stated limit, and refuses a change that publishes.

**Cause.** The changes were applied alone, which read the curves again.

**Fix.** The snapshot, the forecast and the changes are merged, and then judged once.

**Test.** `tests/study/test_study_inputs.py`, which fails with 0.7.0.
