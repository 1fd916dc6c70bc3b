# A tap between two areas got the split refused

`tap-between-two-areas-gets-the-split-refused`. A model tester, whose part was "clients and connectors", found it. The
public Nordic 44 case could not be split by its own areas.

## Cause

`split` refused any control that watches another area.

## Fix

The tap of a tie is held, as the manual says. A control inside one area that watches another is still refused by name.

## Test

`test_a_tap_that_watches_the_far_end_of_its_tie_is_held`, in `tests/importer/test_lost_limits_and_orders.py`.
