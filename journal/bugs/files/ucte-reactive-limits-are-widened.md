# A UCTE unit with equal reactive limits has none

A model tester, whose part was "connectors", found `ucte-reactive-limits-are-widened`. A regulating UCTE node with equal
reactive limits gets none, and makes 314 MVAr against a limit of 20.

## Cause

PowSyBl replaces equal limits by 9999, and moves a limit out to the stated output.

## Fix

`ucte.py` sets the reactive limits from the columns, and a unit without a range keeps its output. Equal active limits
are put back too, except at the reference. An active limit that was moved out is listed.

## Test

`test_reactive_limits_are_as_stated`, in `tests/importer/test_ucte_columns.py`.
