# A `.con` list stayed as it was worked out for the first export

A model tester, whose part was "connectors", found `con-list-stays-as-in-the-first-export`. A line that returned to
service was never studied, and a runback fell on a unit that had stopped.

## Cause

The feed compared the list's bytes. But rules expand over what is in service, and changes in MW are shared by the
present powers.

## Fix

The list and its schemes are worked out for every export, and those are compared. That also covers an edited `.sub`
file. Shares are compared to the watt, since a lone unit's share differs by rounding from cycle to cycle.

## Cost

A change in MW of a load, or of several units, has other shares in most cycles, and each is a model that the center
keeps for good. A snapshot cannot state an action's value, and a coarser comparison would give wrong flows. The manual
advises `PERCENT`. The times are in [the decision](../../decisions/files/a-cycle-equals-a-fresh-import.md).

## Test

`test_raw_exports`, in `tests/importer/test_cycles_equal_fresh_imports.py`, draws changes and restarts, and compares
every angle and every flow after every outage with those of a fresh import.
