# A cut-off replica kept a critical alert firing

`cut-off-replica-keeps-a-critical-alert-firing`, found by a model tester of studies and alarms.

**How it showed.** A cut-off replica keeps exporting its last violations, so a critical alert fires on after the overload has ended.

**Cause.** It exported its newest solution whatever its health, and the rules take the worst replica.

**Fix.** A replica that does not serve exports nothing about the grid.

**Cost and limits.** With no majority those alerts end, and `TielineNoMajority` fires.

**Test.** `tests/api/test_past_solutions.py`, which fails with 0.7.0.
