# Taps and capacitors that stand between two steps are rounded

A model tester, whose part was "public reports", found `cgmes-positions-between-steps-are-rounded`. CGMES taps and
capacitors that stand between two steps are silently rounded.

## Cause

PowSyBl's positions are whole numbers.

## Fix

A shunt has the difference as its own admittance. A tap's nearest step takes the interpolated values, so each new
fraction costs a new model.

## Test

`test_each_tap_changer_stands_where_the_ssh_says`, in `tests/importer/test_cgmes.py`.
