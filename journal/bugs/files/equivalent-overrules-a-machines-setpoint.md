# An external grid's setpoint overruled that of the machine beside it

A model that was fixing the importer found this. Once `inService` was applied, ReliCapGrid's Espheim diverged, though
its SV is a state within all reactive limits.

## Cause

Two external injections are set to 1.00 pu, and a machine at their bus to 1.05. The first unit of a bus prevails, and
PowSyBl lists the injections first. The SV has 1.05.

## Fix

An infeed's setpoint gives way to that of a synchronous machine for the same bus, with a remark.

## Test

`test_an_equivalents_setpoint_gives_way_to_a_machines`, in `tests/importer/test_cgmes.py`.
