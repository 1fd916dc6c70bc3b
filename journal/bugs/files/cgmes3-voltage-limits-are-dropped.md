# CGMES 3 voltage limits are dropped unless their type has one particular name

A model tester, whose part was "public reports", found `cgmes3-voltage-limits-are-dropped`. CGMES 3 voltage limits are
silently dropped unless their type has one particular name.

## Cause

PowSyBl knows only the older spelling of the two kinds, and else goes by the type's name.

## Fix

The kind decides, in either spelling. The name and the direction count only where there is none.

## Test

`test_a_voltage_limit_holds_at_its_own_node`, in `tests/importer/test_cgmes.py`.
