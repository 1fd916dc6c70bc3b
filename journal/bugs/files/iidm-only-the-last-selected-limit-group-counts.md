# Of an IIDM branch's selected limit groups, only the last counts

A model tester, whose part was "public reports", found `iidm-only-the-last-selected-limit-group-counts`. Of an IIDM
branch's selected limit groups only the last counts, so overloads are missed.

## Cause

pypowsybl's table marks only the last group.

## Fix

Such a file's limits are read from its XML, and the strictest holds for each duration.

## Test

`test_every_selected_group_of_limits_holds`, in `tests/importer/test_iidm.py`.
