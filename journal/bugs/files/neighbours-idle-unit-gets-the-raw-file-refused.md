# A neighbour's idle unit got a RAW file refused

`neighbours-idle-unit-gets-the-raw-file-refused`. A model tester, whose part was "clients and connectors", found it. The
message named nothing.

## Cause

PowSyBl checks every record, and refuses a setpoint, ratio or reactance of 0, and limits in the wrong order.

## Fix

It is given harmless values. The center's own running equipment is refused or listed by name, and a transformer may have
no reactance.

## Test

`test_a_senseless_value_counts_only_at_home_and_in_service`, in `tests/importer/test_own_area.py`.
