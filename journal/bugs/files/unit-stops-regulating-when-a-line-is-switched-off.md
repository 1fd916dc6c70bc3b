# A unit that regulates a busbar stops when one particular line there is switched off

A model tester, whose part was "public reports", found `unit-stops-regulating-when-a-line-is-switched-off`. A unit that
regulates a busbar stops regulating when one particular line there is switched off.

## Cause

PowSyBl has no busbars in a bus-branch file, and watches some other terminal of the bus.

## Fix

A control watches the node of its own terminal. The solver decides whether that is dark.

## Test

`test_a_control_watches_its_busbar_whatever_is_switched_off_there`, in `tests/importer/test_cgmes.py`.
