# A boundary set with a `dcat:Dataset` header is refused as cut off

A model tester, whose part was "public reports", found `cgmes-boundary-set-with-a-dataset-header-is-refused`. A boundary
set with a dcat:Dataset header is refused as cut off.

## Cause

Only `md:FullModel` was known.

## Fix

Either header is read, and without a profile the content decides.

## Test

`test_a_boundary_set_is_one_under_any_header`, in `tests/importer/test_borders.py`.
