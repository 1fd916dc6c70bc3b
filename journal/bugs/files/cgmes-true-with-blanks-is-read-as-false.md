# A CGMES flag of `true` with blanks round it is read as false

A model tester, whose part was "public reports", found `cgmes-true-with-blanks-is-read-as-false`. A CGMES flag of true
with blanks round it is read as false, so an open breaker is closed.

## Cause

Only 0 and 1 were trimmed, and PowSyBl takes any other text than `true` for false.

## Fix

Every value is trimmed, and a flag that is neither is refused.

## Test

`test_a_flag_may_have_blanks_round_it`, in `tests/importer/test_cgmes.py`.
