# A neighbour's equipment got files other than RAW refused

`neighbours-equipment-refuses-other-formats`. It is what the fix of `area-import-is-refused-for-a-neighbours-equipment`
left, which a model tester of the part "leads" found.

## Cause

The readers of CGMES, IIDM, UCTE and pandapower refused without asking whose the equipment was.

## Fix

They ask the model whether any of its buses will be kept. DC grids, which have no area, and data from which PowSyBl can
build nothing are refused wherever they are. IIDM has no test of this.

## Test

`test_only_its_own_zones_motor_gets_a_center_refused`, in `tests/importer/test_pandapower.py`, and
`test_nor_does_a_neighbours_equipment_in_cgmes`, `test_nor_does_a_neighbours_table_of_taps_in_ucte`, in
`tests/importer/test_own_area.py`.
