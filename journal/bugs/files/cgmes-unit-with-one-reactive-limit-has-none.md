# A CGMES unit that states one reactive limit gets neither

A model tester, whose part was "public reports", found `cgmes-unit-with-one-reactive-limit-has-none`. A CGMES unit that
states one reactive limit gets neither.

## Cause

PowSyBl takes them only as a pair.

## Fix

Each is read by itself.

## Test

`test_one_reactive_limit_holds_without_the_other`, in `tests/importer/test_cgmes.py`.
