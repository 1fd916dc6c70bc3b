# Units fought across a rated switch during an upgrade

`rated-switch-parts-a-plant-under-0-7`. A model tester, whose part was the importer's fixes, found it.
Two units went from 28 MVAr each to -245 and 300.

## Cause

To the rules of 0.7.0, the branch that bears a switch's limits is a line.

## Fix

`--watch` leaves those ratings out until protocol 9 is active, as 0.7.0 did, and says so.

## Test

`test_units_do_not_fight_across_a_rated_switch_before_the_upgrade`,
in `tests/importer/test_side_effects_of_imports.py`.
