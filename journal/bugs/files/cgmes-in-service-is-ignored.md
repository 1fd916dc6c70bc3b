# Equipment that a CGMES 3 SSH takes out of service stays in the solution

A model tester, whose part was "public reports", found `cgmes-in-service-is-ignored`. Equipment that a CGMES 3 SSH takes
out of service stays in the solution, as five lines of the public Espheim do.

## Cause

PowSyBl does not read `Equipment.inService`, and nothing else applied it.

## Fix

A terminal is closed only if it is connected and its equipment is in service. A machine also needs its generating unit.
A file that takes out every line and load, as the CGMES 3 test copy of Svedala does, is refused. With the flag applied
Espheim at first diverged, which led to [its contradicting setpoints](equivalent-overrules-a-machines-setpoint.md).

## Test

`test_what_is_out_of_service_is_off`, in `tests/importer/test_cgmes.py`.
