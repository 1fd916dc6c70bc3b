# A converter that ran alone was switched off

`converter-that-runs-alone-is-switched-off`. A model tester, whose part was "clients and connectors", found it. Its bus
was published at 0.897 pu for 1.000.

## Cause

Both ends of a DC line have one status.

## Fix

A connected voltage source converter whose line is off becomes a unit with its setpoint and limits, and is listed.

## Test

`test_a_converter_holds_its_voltage_without_its_line`, in `tests/importer/test_lost_limits_and_orders.py`.
