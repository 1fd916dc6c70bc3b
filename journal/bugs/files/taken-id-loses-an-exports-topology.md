# An export whose ID was taken lost its topology

A model tester, whose part was "clients and connectors", found `taken-id-loses-an-exports-topology`. After a restart, or
a second export within one cycle, later exports were solved on the old TP.

## Cause

Any refusal put the reader back, also where the file was sound. And a repeat after a restart often named another version
of the same equipment, so it got 409.

## Fix

Later exports rest on one unless it is itself at fault. A taken ID, a fault in the center's list and a center that is
away do not count against it. That alone would let an old export that is copied in again bring its TP back. So an export
does not count if both its ID and its time put it before the last that brought any lasting profile.

The importer notes which export it saved last, and reports a 409 for that one as submitted before the restart.

## Test

`test_a_restart_keeps_the_topology_of_the_newest_export`, in `tests/importer/test_running_feed.py`, and
`test_cgmes_exports_that_bring_a_topology_only_when_it_changes`, in `tests/importer/test_cycles_equal_fresh_imports.py`.
