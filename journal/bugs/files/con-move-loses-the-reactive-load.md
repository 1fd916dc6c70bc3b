# `MOVE` lost the load's reactive power

`con-move-loses-the-reactive-load`. A model tester, whose part was "clients and connectors", found it. A bus was
published at 0.979 pu for 0.855.

## Cause

The two halves of a move were independent changes, each at its own bus's power factor.

## Fix

Both have that of the bus that the load leaves.

## Test

`test_a_load_that_is_moved_keeps_its_mvar_and_is_not_lost`, in `tests/importer/test_lost_limits_and_orders.py`.
