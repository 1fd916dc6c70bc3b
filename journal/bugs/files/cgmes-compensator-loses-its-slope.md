# A static var compensator from CGMES loses its slope

A model tester, whose part was "public reports", found `cgmes-compensator-loses-its-slope`. A static var compensator
from CGMES loses its slope.

## Cause

PowSyBl sets the slope only on a regulation that does not yet exist at that time.

## Fix

The slope is read from the object. The solver has none for a compensator that shares its bus, so that one is listed.

## Test

`test_a_compensator_keeps_its_slope_if_it_regulates_alone`, in `tests/importer/test_cgmes.py`.
