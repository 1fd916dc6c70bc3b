# A DC line that the SSH disconnects goes on carrying its order

A model tester, whose part was "public reports", found `cgmes-disconnected-dc-line-carries-power`. A DC line that the
SSH disconnects goes on carrying its order.

## Cause

The status came from the AC terminals alone.

## Fix

A link runs only if its converters reach the line and their current has a way back.

## Test

`test_a_dc_line_that_is_open_anywhere_carries_nothing`, in `tests/importer/test_cgmes.py`.
