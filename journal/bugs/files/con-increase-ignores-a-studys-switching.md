# An increase ignores the loads that a study switches

`con-increase-ignores-a-studys-switching` was found by a model while it fixed
[the same fault of a move](con-move-ignores-a-studys-switching.md).

**How it showed.** A study stopped one of two equal loads, and `INCREASE BUS 2 LOAD BY 70 MW` added 35 MW.

**Cause.** `_shared_out` in `con_actions.py` fixed each load's amount by the export.

**Fix.** An increase is a `shed` of a negative amount, which the center shares out in each state. It has no cap, so it may
turn an infeed into a load. Running loads that draw 0 MW together get active power alone.

**Cost.** Such a list needs protocol 9, as one with a decrease does. Before that, `--watch` sends each export's own amounts.

**Test.** `tests/importer/test_moved_loads.py`.
