# A RAW unit stops regulating when its remote bus is out

A model tester, whose part was "leads", found `raw-unit-stops-regulating-when-its-remote-bus-is-out`. A RAW unit whose
IREG is an isolated bus stops regulating (0.988 pu for 1.04), and one whose IREG is the swing bus overrules the swing's
setpoint; the format has both hold their own bus.

## Cause

IREG was followed whatever that bus's type.

## Fix

A unit, FACTS device, converter or switched shunt holds its own bus unless it names one of type 1 or 2.

## Test

`test_a_unit_holds_its_own_bus_in_place_of_a_swing_or_isolated_one`, in `tests/importer/test_raw_records.py`.
