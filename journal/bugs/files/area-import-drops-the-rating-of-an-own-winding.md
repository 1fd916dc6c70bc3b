# `--area` dropped the rating of a winding that feeds an outsider

`area-import-drops-the-rating-of-an-own-winding`. A model tester, whose part was "clients and connectors", found it. 81
MW through 50 MVA were no violation.

## Cause

The limits of the far end were dropped, and a winding has no others.

## Fix

If the own end has none, they move there, a current by the turns ratio. A neighbour that is a member lists the overload
too.

## Test

`test_a_winding_that_is_rated_only_abroad_is_judged_at_home`, in `tests/importer/test_lost_limits_and_orders.py`.
