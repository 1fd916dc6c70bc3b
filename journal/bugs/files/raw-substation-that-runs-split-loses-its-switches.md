# A RAW substation that runs split loses its switches

A model tester, whose part was "leads", found `raw-substation-that-runs-split-loses-its-switches`. A RAW substation with
an open coupler between two buses silently loses all its nodes and switches, so its 'to breakers' and breaker outages
are never studied.

## Cause

PowSyBl falls back to plain buses where a switch joins two buses, or a terminal record is missing.

## Fix

`raw_nodes.py` builds the nodes from the records. A level is named by the lowest bus of each yard, so a split keeps the
names if the new bus has the higher number. Equipment without a terminal goes to the main busbar, and is listed. A
switch between two areas becomes a branch.

## Test

`test_a_substation_that_runs_split_keeps_its_switches`, in `tests/importer/test_raw_records.py`.
