# A center with a second line to one boundary point cannot import its file

A model tester, whose part was "public reports", found `spare-line-at-a-boundary-point-refuses-the-center`. A center
with a second, idle line to one boundary point cannot import its file.

## Cause

Each line became a tie.

## Fix

A point has one tie: its one live line, or else one of no impedance from the hidden node where the lines meet.

## Test

`test_any_equipment_at_a_border_gives_the_state_without_it`, in `tests/importer/test_borders.py`.
