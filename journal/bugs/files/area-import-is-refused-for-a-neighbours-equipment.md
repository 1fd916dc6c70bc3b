# `--area` is refused for a neighbour's equipment

A model tester, whose part was "leads", found `area-import-is-refused-for-a-neighbours-equipment`. With --area, an
induction machine deep in a neighbour's area gets the whole RAW file refused.

## Cause

Refusals came before the area was cut out.

## Fix

Each RAW record knows whether it touches the area. Only those that do are refused or listed for what Tieline lacks.
Other formats are still judged whole.

## Test

`test_only_a_centers_own_equipment_gets_its_file_refused`, in `tests/importer/test_own_area.py`.
