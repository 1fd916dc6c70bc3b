# A RAW tap with a negative COD moves

A model tester, whose part was "connectors", found `raw-tap-with-its-control-off-still-moves`. A RAW tap whose control
is switched off by a negative COD still moves in the settled stage, hiding a violation.

## Cause

PowSyBl goes by the size of COD.

## Fix

PowSyBl gives only the steps, and `raw_controls.py` sets each control from its record. A first version withheld CONT
from PowSyBl, which then made no steps at all. Comparing the models of the public files showed that.

## Test

`test_a_tap_regulates_as_its_code_says`, in `tests/importer/test_raw_records.py`.
