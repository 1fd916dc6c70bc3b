# A move ignores the loads that a study switches

Open. `con-move-ignores-a-studys-switching` was found by a model tester of the core.

**How it showed.** A study stopped one of two equal loads at the receiving bus, and only 35 of 70 MW arrived. All
arrived if the export had that load off. A load that a study started at the giving bus was not moved.

**Cause.** `power_changes` in `con_actions.py` writes `share` and `receive` rows for the loads that run in the export,
with fixed fractions. `work_load` in `moves.cpp` gives a stopped load its fraction all the same.

**Test.** `tests/importer/test_moved_loads.py`, which is expected to fail.
