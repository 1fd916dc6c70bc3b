# CGMES identifiers that differ by a blank were merged

`cgmes-identifiers-that-differ-by-a-blank-are-merged`. A model tester, whose part was "clients and connectors", found
it. A file that PowSyBl made from UCTE was refused, though 0.7.0 took it.

## Cause

The new parser stripped each identifier, so a node and its voltage level became one.

## Fix

The blank counts until the model is complete, whose names lack it as before.

## Test

`test_cgmes_identifiers_may_differ_by_a_blank`, in `tests/importer/test_lost_limits_and_orders.py`.
