# A step-up transformer in a RAW unit's record is dropped

A model tester, whose part was "connectors", found `raw-step-up-transformer-of-a-unit-is-dropped`. A step-up transformer
in a RAW unit's record is dropped silently: 0.959 pu is published for 0.906.

## Cause

PowSyBl only logs that it lacks RT, XT and GTAP.

## Fix

The unit stands at a hidden bus behind a branch `NAME step-up`, and holds the same bus as before.

## Test

`test_a_unit_stands_behind_the_transformer_of_its_record`, in `tests/importer/test_raw_records.py`.
