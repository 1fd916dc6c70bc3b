# A plant that a list set to 0 MW stayed at its PMIN

`con-generation-set-to-zero-stays-at-pmin`. A model tester, whose part was "clients and connectors", found it. It made
223 MW, and an overload was missed.

## Cause

The statement became a `scale`, which like `add` stops a unit at its limits.

## Fix

A change to 0, or to below PMIN, becomes a `set`. Unless that is to 0 it follows the unit's schedule, and so costs a
model whenever that changes.

## Test

`test_a_statement_takes_a_plant_below_its_pmin`, in `tests/importer/test_lost_limits_and_orders.py`.
