# A DC converter that holds a power factor makes no reactive power

A model tester, whose part was "public reports", found `cgmes-converter-at-a-power-factor-makes-no-reactive-power`. A DC
converter that holds a power factor makes no reactive power.

## Cause

PowSyBl knows two modes, and a missing target was taken as 0.

## Fix

The factor gives the size and the stated power the sign. Any other mode needs `--hold-controls`.

## Test

`test_a_converter_makes_the_reactive_power_that_it_is_set_to`, in `tests/importer/test_cgmes.py`.
