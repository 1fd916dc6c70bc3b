# Load that was thrown over counted as lost

`load-that-is-thrown-over-counts-as-lost`. A model tester, whose part was "clients and connectors", found it. 100 MW
were both served and lost.

## Cause

The dark bus counted with its load in the base case, and the rise at the lit one counted for nothing.

## Fix

What a scheme takes off dark loads and puts on lit ones is deducted, under the new rules.

## Test

`test_a_load_that_is_moved_keeps_its_mvar_and_is_not_lost`, in `tests/importer/test_lost_limits_and_orders.py`.
