# A CGMES 3 line carries power through its open Cut, and a Clamp feeds nothing

A model tester, whose part was "leads", found `cgmes-cuts-and-clamps-are-ignored`. A CGMES 3 line carries 150 MW through
its open Cut, and a load on a Clamp is dark, with no remark.

## Cause

PowSyBl skips both, and no list counted them.

## Fix

They are refused by name, like any unknown equipment with a terminal.

## Test

`test_equipment_that_the_model_lacks_is_refused_by_name`, in `tests/importer/test_cgmes.py`.
