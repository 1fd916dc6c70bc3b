# A tap without a range got a RAW file refused

A model tester of the importer found `raw-idle-tap-range-gets-the-file-refused`. The message named nothing, and the tap
could be a neighbour's. 0.7.0 imported the file.

## Cause

Taps that are off now get their steps too, and PowSyBl cannot make steps from an RMI of 0, or one above RMA.

## Fix

Such a winding keeps its ratio and angle, and has no tap. It is listed if its control is on.

## Test

`test_a_tap_that_is_off_needs_no_range`, in `tests/importer/test_raw_meanings.py`.
