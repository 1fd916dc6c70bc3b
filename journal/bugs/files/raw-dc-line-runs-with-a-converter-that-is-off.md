# A RAW DC line runs with a converter that is off

A model tester, whose part was "connectors", found `raw-dc-line-runs-with-a-converter-that-is-off`. A RAW VSC line
carries its schedule although one converter is out of service.

## Cause

PowSyBl looks only at MDC.

## Fix

TYPE 0 at either end takes the line out. Two converters of one TYPE are refused.

## Test

`test_a_dc_line_needs_both_converters`, in `tests/importer/test_raw_records.py`.
