# RAW of another layout gets a traceback or a false cause

A model tester, whose part was "connectors", found `raw-of-another-layout-gets-a-traceback-or-a-false-cause`. A whole
RAW 30 file is called cut off, and a RAW 35 file that lacks one section ends in a traceback.

## Cause

A missing revision was taken for 33, and records were indexed whatever their length.

## Fix

Revision 30 is known by its bus records. A missing or misplaced field is refused with its record and its name.

## Test

`test_another_layout_is_refused_with_its_cause`, in `tests/importer/test_raw_records.py`.
