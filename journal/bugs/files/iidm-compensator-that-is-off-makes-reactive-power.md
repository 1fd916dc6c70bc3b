# An IIDM compensator that is off makes its last reactive setpoint

A model tester, whose part was "public reports", found `iidm-compensator-that-is-off-makes-reactive-power`. An IIDM
compensator that is off makes its last reactive setpoint.

## Cause

The setpoint was taken whether or not the compensator regulates.

## Fix

One that does not regulate makes nothing.

## Test

`test_a_compensator_that_is_off_makes_nothing`, in `tests/importer/test_iidm.py`.
