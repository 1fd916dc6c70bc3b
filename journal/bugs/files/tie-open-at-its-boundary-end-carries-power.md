# In a node-breaker file, a tie that is disconnected at the boundary point carries power

A model tester, whose part was "public reports", found `tie-open-at-its-boundary-end-carries-power`. In a node-breaker
file, a tie that is disconnected at the boundary point carries power.

## Cause

A boundary line has no terminal at the point.

## Fix

Each branch has a status for each end until the border has been cut. Cost: opening a tie with charging at the point
registers a new model.

## Test

`test_any_equipment_at_a_border_gives_the_state_without_it`, in `tests/importer/test_borders.py`.
