# A plant behind step-up transformers lost share with a unit

`plant-behind-step-ups-loses-its-share`. A model tester, whose part was the importer's fixes, found it.
Two equal plants made 95 and 47.5 MVAr.

## Cause

Each unit stood at its own bus, with a fixed part of the key.

## Fix

The solver divides the key of a numbered `plant` among the buses where it still runs.

## Test

`test_a_plant_behind_transformers_keeps_its_rmpct_when_it_loses_a_unit`,
in `tests/importer/test_side_effects_of_imports.py`.
