# A RAW switched shunt with reactors gets wrong steps

A model tester, whose part was "connectors", found `raw-switched-shunt-with-reactors-gets-wrong-steps`. A RAW switched
shunt with reactors and capacitors gets steps of -60 to 0 MVAr for -60 to +60.

## Cause

PowSyBl adds the capacitors to the sum of all reactors.

## Fix

`raw_shunts.py` builds the steps: in the blocks' order, or with ADJM 1 from all their combinations.

## Test

`test_a_switched_shunt_has_the_steps_of_its_blocks`, in `tests/importer/test_raw_records.py`.
