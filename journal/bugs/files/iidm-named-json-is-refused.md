# An IIDM file in JSON is refused if it is named `.json`

A model tester, whose part was "public reports", found `iidm-named-json-is-refused`. An IIDM file in JSON is refused if
it is named .json.

## Cause

The JSON and binary forms were known by their endings.

## Fix

Both are known by their content.

## Test

`test_json_is_known_by_its_content`, in `tests/importer/test_iidm.py`.
