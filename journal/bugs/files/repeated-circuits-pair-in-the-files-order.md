# Lines that share a circuit were paired in the order of the files

`repeated-circuits-pair-in-the-files-order`. It is what the fix of `tie-written-from-its-other-end-is-no-tie` left,
which a model tester of the part "connectors" found. If the neighbours listed them in unlike orders, half of one line
was joined to half of another.

## Cause

The public name had the `#2` of the file's order.

## Fix

It has the line's rank by impedance. An existing charter keeps its names, and so its order.

## Test

`test_raw`, in `tests/importer/test_random_borders.py`.
