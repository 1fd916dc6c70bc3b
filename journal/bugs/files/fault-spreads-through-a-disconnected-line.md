# A fault was traced through a disconnected line

`fault-spreads-through-a-disconnected-line`. A model tester, whose part was "clients and connectors", found it. One
line's outage took a healthy one, and reported 300 MW lost. 0.7.0 did not.

## Cause

Zones were joined through every branch. PowSyBl's switches at open terminals used to part them.

## Fix

A branch that is off is left out of any bay that it shares. One that is alone in its bays stays, so that switching it
changes no list.

## Test

`test_no_fault_is_traced_through_a_disconnected_line`, in `tests/importer/test_lost_in_import.py`.
