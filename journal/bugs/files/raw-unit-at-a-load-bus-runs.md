# A RAW unit at a bus of type 1 runs with no remark

A model tester, whose part was "connectors", found `raw-unit-at-a-load-bus-runs`. A RAW unit in service at a type 1 bus
runs with no remark, though PSS/E is reported to ignore it.

## Cause

Tools read such a unit in two ways, and the importer chose one in silence.

## Fix

It is listed. It still runs, since the tester found public files that balance only then.

## Test

`test_a_unit_at_a_load_bus_is_named`, in `tests/importer/test_raw_records.py`.
