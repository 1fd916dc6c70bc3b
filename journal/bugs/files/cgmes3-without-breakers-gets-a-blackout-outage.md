# CGMES 3 without breakers got an outage of everything

`cgmes3-without-breakers-gets-a-blackout-outage`. A model tester, whose part was "clients and connectors", found it.
Each solution had a false `shortfall`.

## Cause

That version states buses as connectivity nodes, so a fault was traced through the whole network.

## Fix

A part is not traced if it has no switch, or holds a mesh. The second is listed. Asking for a breaker, as I first did,
lost five sound outages of Svedala. No public file's list changes now.

## Test

`test_no_fault_is_traced_through_a_network_without_breakers`, in `tests/importer/test_lost_limits_and_orders.py`.
