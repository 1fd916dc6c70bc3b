# A second change of a plant undid the first

`con-second-change-undoes-the-first`. A model tester, whose part was the importer's fixes, found it.
Two MOVEs left a unit at 60 MW, not 0. An INCREASE also stopped at PMAX.

## Cause

To pass PMIN, each statement became a `set` that was worked out from the file's PG.

## Fix

An action may have `past_limits`, so the statements stay relative. Before protocol 9, `--watch` works out each `set`
from what the earlier actions leave.

## Test

`test_two_changes_of_a_plant_add_up` and `test_a_statement_takes_a_plant_above_its_pmax`,
in `tests/importer/test_side_effects_of_imports.py`.
