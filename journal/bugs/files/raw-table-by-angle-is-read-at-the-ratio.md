# An impedance table by angle is read at the ratio

A model tester, whose part was "leads", found `raw-table-by-angle-is-read-at-the-ratio`. A RAW phase shifter with COD 0
has its impedance table by angle read at its ratio: 228 MW for 204 (second-hand source for PSS/E's rule).

## Cause

COD alone decided what a table goes by.

## Fix

A table that starts below 0.5 or ends above 1.5 goes by the angle. That rule is known only at second hand.

## Test

`test_a_correction_table_says_by_its_range_what_it_goes_by`, in `tests/importer/test_raw_records.py`.
