# A subsystem's records are intersected

A model tester, whose part was "leads", found `subsystems-records-are-intersected`. In a .sub file, AREA and BUSES
records without a JOIN are intersected where PSS/E adds them up (second-hand source), so 2 of 6 outages are studied and
both overloads are missed.

## Cause

PowerIO intersects records of different kinds.

## Fix

They add up, and only a `JOIN` intersects them. The source is second-hand, and PSS/E's manual was not at hand.

## Test

`test_a_rule_covers_its_subsystem`, in `tests/importer/test_con_files.py`.
