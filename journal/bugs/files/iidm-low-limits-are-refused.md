# An IIDM file with limits of the kind LOW is refused

A model tester, whose part was "public reports", found `iidm-low-limits-are-refused`. An IIDM file with limits of the
kind LOW is refused, and no equipment is named.

## Cause

pypowsybl's table raises for the whole network.

## Fix

Such limits are read from the XML, and each value moves one step down the ladder.

## Test

`test_a_ladder_of_either_kind_keeps_its_last_step`, in `tests/importer/test_iidm.py`.
