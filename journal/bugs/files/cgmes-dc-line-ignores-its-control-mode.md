# A CGMES DC line follows a target that its control mode does not use

A model tester, whose part was "public reports", found `cgmes-dc-line-ignores-its-control-mode`. A CGMES DC line follows
a target that its control mode does not use.

## Cause

PowSyBl takes any `targetPpcc` that is not 0.

## Fix

The mode chooses the target: a power, or a current at the other end's voltage.

## Test

`test_a_dc_line_follows_the_targets_of_its_modes_and_no_others`, in `tests/importer/test_cgmes.py`.
