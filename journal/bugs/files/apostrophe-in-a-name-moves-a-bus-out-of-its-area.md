# An apostrophe in a name moves a RAW bus out of its area

A model tester, whose part was "connectors", found `apostrophe-in-a-name-moves-a-bus-out-of-its-area`. In RAW 34 a bus
named O'HARE silently loses its area, so with --area it vanishes with its load.

## Cause

PowerIO, which rewrote revision 34, took the rest of the record for the name.

## Fix

Every revision is read by one table of fields. A quote ends a name only before a separator, and text in the place of a
number is refused.

## Test

`test_legal_forms_give_the_same_model`, in `tests/importer/test_raw_records.py`.
