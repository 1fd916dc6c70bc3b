# A tie that is open at the boundary point gives its charging to the wrong country

A model tester, whose part was "public reports", found `tie-open-at-the-boundary-charges-the-wrong-side`. A tie that is
open at the boundary point gives its charging to the wrong country.

## Cause

PowSyBl opens the inner end in its place.

## Fix

The line stays a branch that hangs on its own bus, beside an open tie.

## Test

`test_any_equipment_at_a_border_gives_the_state_without_it`, in `tests/importer/test_borders.py`.
