# RAW nodes take the limits of another bus

A model tester, whose part was "leads", found `raw-nodes-take-the-limits-of-another-bus`. In a RAW substation with two
buses of one voltage, all nodes take the first bus's voltage limits, so 0.963 pu against an NVLO of 0.98 is no
violation.

## Cause

A node went by the first bus of its voltage level.

## Fix

Each node copies the limits, area and status of the bus that its record names.

## Test

`test_a_node_has_the_limits_and_the_area_of_its_own_bus`, in `tests/importer/test_raw_records.py`.
