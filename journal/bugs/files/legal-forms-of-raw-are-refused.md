# Legal forms of RAW are refused or misnamed

A model tester, whose part was "connectors", found `legal-forms-of-raw-are-refused`. Double quotes, an omitted circuit
identifier and a minus at the metered end are refused or misnamed, depending on the RAW revision.

## Cause

Two libraries saw the records as written, and each knew other forms.

## Fix

Quotes, defaults and marks of metered ends are resolved before PowSyBl sees anything, by the table in `raw_fields.py`.

That has a cost. On a busy machine, reading a 70,000-bus export took 25.1 s of CPU time for 22.5, and reading it again
6.7 s for 3.4. Changing each field alone, in `test_raw_fields.py`, found two more faults in the first version: TAB2 and
TAB3 passed if the file had no table, and so did two converters of one TYPE.

## Test

`test_legal_forms_give_the_same_model`, in `tests/importer/test_raw_records.py`.
