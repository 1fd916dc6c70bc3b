# One missing row in a CGMES tap table puts the phase shifter at 0°

A model tester, whose part was "public reports", found `gap-in-a-tap-table-zeroes-the-phase-shifter`. One missing row in
a CGMES tap table silently puts the phase shifter at 0 degrees.

## Cause

PowSyBl discards such a table.

## Fix

It is refused by name, since a filled-in step would be a guess.

## Test

`test_a_tap_table_with_a_gap_is_refused`, in `tests/importer/test_cgmes.py`.
