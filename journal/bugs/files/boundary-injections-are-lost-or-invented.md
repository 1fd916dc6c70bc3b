# Two injections at a boundary point count as none, and a disconnected one counts

A model tester, whose part was "public reports", found `boundary-injections-are-lost-or-invented`. Two injections at a
boundary point count as none, and a disconnected one counts.

## Cause

PowSyBl keeps an injection only if it is alone, and does not read its terminal.

## Fix

The connected injections at a point are added up.

## Test

`test_the_connected_injections_at_a_point_add_up`, in `tests/importer/test_borders.py`.
