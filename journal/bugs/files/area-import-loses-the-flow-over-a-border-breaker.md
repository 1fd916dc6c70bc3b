# A breaker to an outsider carried nothing

A model tester of the importer found `area-import-loses-the-flow-over-a-border-breaker`. With `--area`, the line that
fed it was published with 0 MW for 151.

## Cause

A tie's flow came from the difference of its ends' voltages. A solver that merges the ends of a very short branch writes
one voltage for both.

## Fix

Branches of up to 0.001 pu whose ends have the very same voltage carry what balances the center's own buses. Parallel
ones share that by their admittances. If the voltages differ at all, they still decide, with their rounding.

## Test

`test_a_tie_of_no_impedance_carries_an_outsiders_load`, in `tests/importer/test_raw_meanings.py`.
