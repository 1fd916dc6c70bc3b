# Each machine of a CGMES generating unit gets the whole unit's PMAX

A model tester, whose part was "public reports", found `machines-of-one-unit-each-get-its-whole-pmax`. Each machine of a
CGMES generating unit gets the whole unit's PMAX.

## Cause

PowSyBl copies the unit's limits to each machine.

## Fix

The running machines share the unit's room by their ratings. Sharing PMAX itself would let unequally loaded machines
pass it together.

## Test

`test_the_running_machines_of_one_unit_share_its_range`, in `tests/importer/test_cgmes.py`.
