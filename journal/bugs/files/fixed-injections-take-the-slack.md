# Equivalent injections, and units that the file excludes from balancing, take the slack

A model tester, whose part was "public reports", found `fixed-injections-take-the-slack`. Equivalent injections get a
made-up PMAX of 10,000 MW and take most of the slack; units excluded from balancing share it too.

## Cause

A unit without a PMAX got 10,000 MW, and IIDM's `activePowerControl` was not read.

## Fix

Such a unit keeps its output, unless it is the reference or no unit of a whole network could take the slack. The
extension's flag and range are read, which `test_iidm.py` tests. Participation factors are listed.

## Test

`test_an_infeed_without_a_range_keeps_its_output`, in `tests/importer/test_cgmes.py`.
