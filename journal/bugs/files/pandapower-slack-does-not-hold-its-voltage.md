# pandapower's external grid does not hold its voltage

A model tester, whose part was "connectors", found `pandapower-slack-does-not-hold-its-voltage`. pandapower's external
grid is held to reactive limits that pandapower's power flow ignores, so case14 gets a false violation.

## Cause

It was given reactive limits that only the optimal power flow reads.

## Fix

Neither an external grid nor a `gen` marked as slack has reactive limits, as in `run_newton_raphson_pf.py`.

## Test

`test_the_voltages_are_pandapowers`, in `tests/importer/test_pandapower.py`.
