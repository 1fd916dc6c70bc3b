# A CGMES 3 boundary file that declares the equipment profile makes every exchange 0 MW

A model tester, whose part was "public reports", found `boundary-set-under-the-equipment-profile-loses-all-exchanges`. A
CGMES 3 boundary file that declares the equipment profile silently makes every exchange 0 MW.

## Cause

A boundary was known only by the profile in its header.

## Fix

A node is a boundary point by its own objects, in whatever file. A file of points with no equipment counts as a boundary
set.

## Test

`test_a_boundary_set_is_one_under_any_header`, in `tests/importer/test_borders.py`.
