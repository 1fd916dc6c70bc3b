# A phase shifter that is to hold a line's flow holds its own, and steps the wrong way

A model tester, whose part was "leads", found `phase-shifter-holds-its-own-flow-for-a-lines`. An imported phase shifter
whose control watches a line at its busbar silently holds its own flow instead, so the line settles at 333 MW for 165.

## Cause

Only the buses were compared.

## Fix

The watched terminal must be the shifter's, or in CGMES one in series with it, whose sign is then applied. Other
controls are listed. `test_iidm.py` has the same for IIDM.

## Test

`test_a_phase_shifter_keeps_only_a_flow_that_is_its_own`, in `tests/importer/test_cgmes.py`.
