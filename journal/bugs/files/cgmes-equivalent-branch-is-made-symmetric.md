# An equivalent branch with another impedance in each direction is made symmetric

A model tester, whose part was "public reports", found `cgmes-equivalent-branch-is-made-symmetric`. An equivalent branch
with another impedance in each direction is silently made symmetric.

## Cause

PowSyBl only logs it.

## Fix

The model has no such branch, so it is refused by name.

## Test

`test_equipment_that_the_model_lacks_is_refused_by_name`, in `tests/importer/test_cgmes.py`.
