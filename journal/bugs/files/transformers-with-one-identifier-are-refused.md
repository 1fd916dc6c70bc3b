# Two transformers with one identifier were refused

`transformers-with-one-identifier-are-refused`. Model testers of the importer left it as a lead. That happened in a
neighbour's area too.

## Cause

Only lines were told apart.

## Fix

Transformers are too. Any other repeated record of a neighbour is dropped.

## Test

`test_transformers_that_share_an_identifier_are_all_kept`, in `tests/importer/test_unusual_files.py`.
