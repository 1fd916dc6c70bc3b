# A RAW tap with a negative CONT never moves

A model tester, whose part was "clients and connectors", found `raw-tap-with-a-negative-cont-never-moves`. With CONT -4
a bus settled at 0.937 pu, and with CONT 4 at 0.973.

## Cause

PowSyBl makes no steps for it.

## Fix

The sign is dropped, since the solver finds the direction itself.

## Test

`test_a_raw_tap_regulates_a_bus_on_its_own_side`, in `tests/importer/test_stated_controls.py`.
