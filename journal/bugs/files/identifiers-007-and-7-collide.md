# The identifiers 007 and 7 collided

`identifiers-007-and-7-collide`. Model testers of the importer left it as a lead. The file was refused.

## Cause

Both became the number 7, and any cell that spelled a number was taken as one.

## Fix

In a named model, a cell that is no plain number is a name first. The importer gives only `7` that number. 0.7.0 would
take `007` in a snapshot for the other row, so such a model is registered only from protocol 9 on.

## Test

`test_identifiers_may_spell_the_same_number`, in `tests/importer/test_unusual_files.py`.
