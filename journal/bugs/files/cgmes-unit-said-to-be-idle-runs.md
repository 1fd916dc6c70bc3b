# A unit or load that the importer says is "taken as idle" runs at its planning figure

A model tester, whose part was "public reports", found `cgmes-unit-said-to-be-idle-runs`. A unit that the importer says
is taken as idle runs at its planning figure.

## Cause

PowSyBl falls back on `initialP` and `pfixed`.

## Fix

The power and the remark come from one place.

## Test

`test_what_is_said_to_be_idle_is`, in `tests/importer/test_cgmes.py`.
