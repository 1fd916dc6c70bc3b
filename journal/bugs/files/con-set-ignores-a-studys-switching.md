# A load that is set ignores a study's switching

Open. `con-set-ignores-a-studys-switching` is what remains of
[the same fault of an increase](con-increase-ignores-a-studys-switching.md). The model that fixed that found it.

**How it showed.** A study stopped one of two equal loads, and `SET BUS 2 LOAD TO 70 MW` left 35 MW. By the code, changes
and moves of generation in MW do the same. Those were not run. Changes in `PERCENT` are right.

**Cause.** `_shared_out` in `con_actions.py` fixes each element's amount by the export.

**Not tried.** Scaling to 0 and then raising would lose the power factor, and units have no operation that shares. Both
need a new operation.

**Test.** `tests/importer/test_moved_loads.py`, which is expected to fail.
