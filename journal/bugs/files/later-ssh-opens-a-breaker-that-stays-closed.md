# A breaker that a later SSH opens stays closed, if the model was read as buses and branches

A model tester, whose part was "public reports", found `later-ssh-opens-a-breaker-that-stays-closed`. A breaker that a
later SSH opens stays closed, if the model was read as buses and branches.

## Cause

A switch within one bus is not in the model, and the old TP was kept.

## Fix

The export is refused until one brings a TP. Using the file's nodes was turned down, since a bus-branch EQ need not have
all its switches.

## Test

`test_a_breaker_that_opens_within_a_bus_needs_a_new_topology`, in `tests/importer/test_cgmes.py`.
