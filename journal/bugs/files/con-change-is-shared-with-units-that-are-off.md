# A change in MW was shared with units that are off

`con-change-is-shared-with-units-that-are-off`. A model tester, whose part was "clients and connectors", found it. A bus
that was set to 100 MW made 50.

## Cause

The shares went by the statuses of the base case.

## Fix

They go by the statuses that the outage's earlier statements leave.

## Test

`test_a_unit_that_an_outage_starts_takes_the_whole_change`, in `tests/importer/test_lost_in_import.py`.
