# A step-up transformer turned every angle

A model tester of the importer found `raw-step-up-moves-the-reference-off-the-swing-bus`. The swing bus was published at
-8 degrees for 0.

## Cause

The reference moved with the unit, to its hidden terminals.

## Fix

Both are reference buses. The swing bus comes first and keeps its angle, and the unit stays at a reference bus for the
slack.

## Test

`test_the_swing_bus_stays_the_reference_with_a_step_up_transformer`, in `tests/importer/test_raw_meanings.py`.
