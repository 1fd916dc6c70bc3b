# A CGMES 3 DC line carries 0 MW if its converters state only the targets that they follow

A model tester, whose part was "public reports", found `cgmes3-dc-line-without-unused-targets-carries-nothing`. A CGMES
3 DC line carries 0 MW if its converters state only the targets that they follow.

## Cause

PowSyBl reads a converter's four values only together.

## Fix

The flow is worked out from the target that the converter's mode uses.

## Test

`test_a_dc_line_follows_the_targets_of_its_modes_and_no_others`, in `tests/importer/test_cgmes.py`.
