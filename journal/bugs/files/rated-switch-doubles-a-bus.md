# A rated switch doubled a bus in the results

`rated-switch-doubles-a-bus`. A model tester, whose part was the importer's fixes, found it.
A low voltage was listed for each side, and one dark bus counted as two.

## Cause

Results and alarms joined the pieces of a bus across switches, but not across the branches that bear their limits.

## Fix

They join across both, and so does `dark_buses` across those branches.

## Test

`test_a_low_voltage_is_listed_once_across_a_rated_switch` and `test_a_dark_bus_counts_once_across_a_rated_switch`,
in `tests/importer/test_side_effects_of_imports.py`.
