# A DC point between two owners was joined as AC

A model tester of the importer found `dc-boundary-point-becomes-an-ac-line`. In a whole CGMES network, the AC tie beside
the point carried 100 MW for 352.

## Cause

Any point at which two owners met was paired, and lost its injections.

## Fix

Each owner gets a point of its own, with its own injection. That is the one in its EQ file, or, if there is one file, in
its voltage level.

Parting every DC point would be wrong: the mark also stands where a grid meets the link's own station, and that is an AC
joint. The file does not say which it is. So a side counts as a grid if it has an AC border, or both units and loads, or
either and no converter.

## Cost

A point whose injections cannot be told by owner, or at which other equipment stands, is refused by name.

## Test

The four tests of DC points in `tests/importer/test_borders_and_old_exports.py`.
