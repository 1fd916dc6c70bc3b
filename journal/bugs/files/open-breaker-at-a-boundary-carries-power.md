# An open breaker at a boundary point carries power

A model tester, whose part was "public reports", found `open-breaker-at-a-boundary-carries-power`. An open breaker at a
CGMES boundary point carries power.

## Cause

PowSyBl makes the switch a boundary line, whose status is that of its inner terminal.

## Fix

Points are loaded as ordinary nodes and cut in `borders.py`. A lone switch becomes a tie with the switch's status.

## Test

`test_any_equipment_at_a_border_gives_the_state_without_it`, in `tests/importer/test_borders.py`.
