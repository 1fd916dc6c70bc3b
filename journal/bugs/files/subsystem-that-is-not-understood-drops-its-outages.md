# An unknown `.sub` line drops a rule's outages

A model tester, whose part was "connectors", found `subsystem-that-is-not-understood-drops-its-outages`. A .sub line
that is not understood is silently skipped, so its rule's outages are never studied.

## Cause

PowerIO skips what it does not know, and its notes were thrown away. Its rules also leave out three-winding
transformers.

## Fix

`con_rules.py` reads the `.sub` file, with `KV` and `SKIP`, and refuses any other line by its number. It expands the
rules under the same names, with three-winding transformers, and lists a rule that gives nothing.

## Test

`test_a_line_that_is_not_understood_and_an_empty_rule_are_named`, in `tests/importer/test_con_files.py`.
