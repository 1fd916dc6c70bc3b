# A converter kept an island alive

`lone-converter-keeps-an-island-alive`. A model tester, whose part was the importer's fixes, found it.
An outage was a false `shortfall`, where 300 MW of load is lost.

## Cause

A converter without its line, or whose line leaves `--area`, became a plain unit.

## Fix

Units have the column `converter`. `compensator` would scale the limits by the voltage, and a single DC terminal would
need a model for each change of flow. Before protocol 9, `--watch` does make a lone converter a compensator, and leaves
the end of a cut line as 0.7.0 had it.

## Test

`test_a_converter_without_its_line_feeds_no_island` and `test_the_end_of_a_dc_line_from_another_area_feeds_no_island`,
in `tests/importer/test_side_effects_of_imports.py`.
