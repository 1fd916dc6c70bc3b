# The importer took an older default list for the user's own

`older-default-list-is-refused`. A model tester, whose part was the importer's fixes, found it.
`--watch` refused to start on a list from 0.7.0's import.

## Cause

It compared bytes, and two kinds of outage at a border have new IDs.

## Fix

It compares the rows, under their former IDs. That still refused a list whose import had found other equipment, or traced
it otherwise. So a list is also the default if it has every branch and unit of the folder's own model under its name, and
beyond those only traced outages. A user's edit of traced outages alone is then moved aside, and never lost.

## Test

`test_the_default_list_of_the_last_release_is_known_as_that`,
in `tests/importer/test_side_effects_of_imports.py`.
