# An ordinary move of a RAW tap registered a new model

A model tester, whose part was "connectors", found `moving-a-tap-registers-a-new-model`. A tap without control, or an
angle rounded to three decimals, gave a stored model in most cycles.

## Cause

PowSyBl makes the present ratio or angle a step of its own, and steps are equipment.

## Fix

`tap_moves.py` states such a move on the model in use: its nearest step, and the rest as the branch's own ratio and
shift, which a snapshot may state. So the flows are exactly those of the file. Rounding the file's value to a step would
have changed the results of plain imports.

## What remains

No snapshot can state an impedance or an admittance, and only one owner states a tie's ratio. So a move to a value that
is no step of the model still needs a new one on a tie, or where it changes the impedance or the magnetising admittance.
That was [cured later](tap-between-steps-registers-a-new-model.md). The export is still loaded anew.

## Test

`test_taps_move_without_a_new_model`, in `tests/importer/test_cycles_equal_fresh_imports.py`, compares each cycle with a
fresh import.
