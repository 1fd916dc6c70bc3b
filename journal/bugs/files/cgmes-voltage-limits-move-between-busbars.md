# CGMES voltage limits move to other busbars, or are lost

A model tester, whose part was "public reports", found `cgmes-voltage-limits-move-between-busbars`. CGMES voltage limits
move to other busbars of their level, or are lost.

## Cause

PowSyBl has one pair of limits for a level, and merges levels that a switch joins.

## Fix

Each node has its own limits. A switch still needs one nominal voltage, so a level that takes another's is listed.

## Test

`test_a_voltage_limit_holds_at_its_own_node`, in `tests/importer/test_cgmes.py`.
