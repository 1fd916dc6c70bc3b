# `--area` misjudges the flow through three windings

A model tester, whose part was "connectors", found `area-import-misjudges-the-flow-through-three-windings`. With --area,
the flow to a non-member through a three-winding transformer comes from a made-up star voltage: 203 MW for 100.

## Cause

The star point was given the voltage of the first winding's bus.

## Fix

`stated_flows.py` works out the voltages of star points and open ends from those around them. VMSTAR is not used, since
a file may leave it at its default and other formats lack it. Ties of a file without a solution are listed.

## Test

`test_the_flow_through_three_windings_is_that_of_the_files_voltages`, in `tests/importer/test_own_area.py`.
