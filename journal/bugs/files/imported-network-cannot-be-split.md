# A whole network imports, and `split` then refuses the importer's own outage list

A model tester, whose part was "public reports", found `imported-network-cannot-be-split`. A whole network imports, and
split then refuses the importer's own outage list.

## Cause

A fault was traced through ties.

## Fix

Each side of a tie is a zone of its own, as in the centers' own files. So no one outage opens the breakers of both
countries.

## Test

`test_a_fault_on_a_tie_is_traced_in_each_country_apart`, in `tests/importer/test_borders.py`.
