# A list that named a shunt of no size was refused

`raw-shunt-of-no-size-gets-a-list-refused`. It is what the fix of `idle-unit-gets-every-export-refused` left, which a
model tester of the part "connectors" found.

## Cause

PowSyBl drops a fixed shunt whose GL and BL are 0.

## Fix

It is given a size for PowSyBl, which is taken away again. The three WECC 240 files gain two such shunts, and no flow
changes.

## Test

`test_a_list_may_name_a_fixed_shunt_of_no_size`, in `tests/importer/test_unusual_files.py`.
