# A pandapower line to an idle bus loses its charging

A model tester, whose part was "connectors", found `pandapower-line-to-an-idle-bus-loses-its-charging`. A pandapower
line whose far bus is out of service loses its charging, which pandapower keeps.

## Cause

The line ended at the dead bus, and a star point took its high-voltage bus's status.

## Fix

Such an end gets a hidden node of its own, and a star point is always in service.

## Test

`test_the_voltages_are_pandapowers`, in `tests/importer/test_pandapower.py`.
