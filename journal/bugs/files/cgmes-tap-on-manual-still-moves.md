# A CGMES tap changer on manual still moves, and hides a violation

A model tester, whose part was "clients and connectors", found `cgmes-tap-on-manual-still-moves`. A CGMES tap changer
with `controlEnabled` false moved in the settled stage, which hid a voltage of 0.978 pu.

## Cause

PowSyBl reads only the control's flag.

## Fix

A tap regulates only if both it and its control are enabled.

## Test

`test_a_cgmes_tap_on_manual_does_not_regulate`, in `tests/importer/test_stated_controls.py`.
