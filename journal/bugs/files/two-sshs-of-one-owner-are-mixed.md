# Of two SSHs in one export, one gives the time and the other the readings

A model tester, whose part was "leads", found `two-sshs-of-one-owner-are-mixed`. An export with two SSHs of one owner
takes the first one's time and the last one's readings, so the state of an hour ago is published at an age of 2 s.

## Cause

Nothing asked whether two SSH files state the same objects.

## Fix

Two such files are refused by name, and so are two EQ or TP files. Of several owners' times the earliest counts, with a
remark.

## Test

`test_two_files_of_one_kind_for_one_network_are_refused`, in `tests/importer/test_cgmes.py`.
