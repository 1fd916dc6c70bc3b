# Names from RAW 34 and RAWX gained a blank

A model tester of the importer found `raw-34-names-gain-a-blank`. A list that named `L-2-3-1` was refused, since the
circuit `' 1'` now gave `L-2-3- 1`.

## Cause

0.7.0 passed 34 and RAWX through PowerIO, which strips both sides of an identifier. The new reader stripped only the
right one, as PowSyBl does.

## Fix

Each revision has 0.7.0's names. Stripping in all would be neater, but would break the lists and charters of the others.

## Test

`test_names_of_revision_34_have_no_leading_blank`, in `tests/importer/test_raw_meanings.py`.
