# Two coupled plants had one share

`coupled-plants-lose-a-share`. A model tester, whose part was the importer's fixes, found it.
They made 82 MVAr together, where 109 is right.

## Cause

A negative key stood for everything that closed switches join.

## Fix

Units may have a `plant` number, and each number has its own key. The importer gives the RAW bus where switches or
step-up transformers could matter. The column needs protocol 9.

## Test

`test_plants_that_a_breaker_joins_keep_their_shares`,
in `tests/importer/test_side_effects_of_imports.py`.
