# An increase ignores the loads that a study switches

Open. `con-increase-ignores-a-studys-switching` was found by a model while it fixed
[the same fault of a move](con-move-ignores-a-studys-switching.md).

**How it showed.** A study stopped one of two equal loads, and `INCREASE BUS 2 LOAD BY 70 MW` added 35 MW. By the code,
`SET` in MW and changes or moves of generation in MW do the same. Those were not run. Changes in `PERCENT` are right.

**Cause.** `_shared_out` in `con_actions.py` fixes each element's amount by the export.

**Not tried.** An increase could be a `shed` of a negative amount, with an equal split for a bus of 0 MW. Every such list
would then need protocol 9, which a new federation did not yet reliably start with. Units have no operation that shares.

**Test.** `tests/importer/test_moved_loads.py`, which is expected to fail.
