# A tee point inside one country is given to another country's center

A model tester, whose part was "public reports", found `tee-point-goes-to-another-countrys-center`. A tee point inside
one country, with its load, is given to another country's center.

## Cause

No country meant area 1.

## Fix

A node without an owner takes that of the nearest node that has one.

## Test

`test_a_tee_belongs_to_the_country_round_it`, in `tests/importer/test_borders.py`.
