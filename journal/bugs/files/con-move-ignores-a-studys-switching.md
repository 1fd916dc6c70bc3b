# A move ignores the loads that a study switches

`con-move-ignores-a-studys-switching` was found by a model tester of the core.

**How it showed.** A study stopped one of two equal loads at the receiving bus, and only 35 of 70 MW arrived. All
arrived if the export had that load off. A load that a study started at the giving bus was not moved.

**Cause.** `power_changes` in `con_actions.py` writes `share` and `receive` rows for the loads that run in the export,
with fixed fractions. `work_load` in `moves.cpp` gives a stopped load its fraction all the same.

**Fix.** The importer no longer decides who takes part. It lists every load of both buses that the outage has not
removed, and the center shares the power among those that run in the state, for `receive` as for `shed`. A decrease in MW
gains the same. If no load runs at the receiving bus, they start with the moved power alone. Leaving them idle, as before,
was rejected: a study that stops a bus's only load would still make the whole move vanish. `WorkedLoads` does the same
for older replicas.

**Cost.** `share` may now come before `receive`. Both are new in 0.8.0, so no released form changes.

**Test.** `tests/importer/test_moved_loads.py`.
