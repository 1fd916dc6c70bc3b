# RAW equipment with STAT 0 runs in a substation

A model tester, whose part was "connectors", found `raw-equipment-that-is-off-runs-in-a-substation`. In a RAW file with
substation data, units, loads and lines with STAT 0 are solved as in service.

## Cause

PowSyBl reads STAT only for equipment at a plain bus.

## Fix

PowSyBl no longer sees substations. `raw_nodes.py` adds their nodes to the finished model, under the same names.
PowSyBl's public `twoSubstations_rev35` has both its units off. It still imports, and now has no running unit: they ran
only through this misreading.

## Test

`test_equipment_that_is_off_stays_off_in_a_substation`, in `tests/importer/test_raw_records.py`.
