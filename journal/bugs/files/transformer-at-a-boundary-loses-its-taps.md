# A transformer that ends at a boundary point loses its phase shift and its ratio

A model tester, whose part was "public reports", found `transformer-at-a-boundary-loses-its-taps`. A transformer that
ends at a boundary point loses its phase shift and its ratio.

## Cause

PowSyBl makes it a boundary line, which has no ratio.

## Fix

The transformer stays a branch to a hidden node, and a tie of no impedance runs from there.

## Test

`test_any_equipment_at_a_border_gives_the_state_without_it`, in `tests/importer/test_borders.py`.
