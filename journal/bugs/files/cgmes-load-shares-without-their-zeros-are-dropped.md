# A CGMES load whose characteristic leaves out its zeros becomes constant power

A model tester, whose part was "leads", found `cgmes-load-shares-without-their-zeros-are-dropped`. A CGMES load whose
characteristic leaves out the shares that are 0 silently becomes constant power: 600 MW for 550.

## Cause

PowSyBl wants all six shares.

## Fix

A share or an exponent that is not stated is 0.

## Test

`test_a_loads_characteristic_may_leave_out_its_zeros`, in `tests/importer/test_cgmes.py`.
