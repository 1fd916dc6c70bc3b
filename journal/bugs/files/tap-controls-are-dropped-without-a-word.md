# Ordinary controls of phase shifters and taps are dropped

A model tester, whose part was "connectors", found `tap-controls-are-dropped-without-a-word`. Ordinary RAW and UCTE
phase shifters, and taps with a fixed angle, silently lose their controls, so the settled stage is wrong.

## Cause

PowSyBl leaves them off, and only controls that it had on were listed.

## Fix

COD 3 and 5 hold the MW into their own winding, whatever CONT says. A fixed angle goes into the branch, so that the
ratio keeps its steps. A UCTE target in MW is held, with the sign that PowSyBl's reader gives it. COD 2 and 4, MODSW 2
to 6 and an asymmetric shifter's connection angle have no place in the model, and are listed.

## Test

`test_a_tap_regulates_as_its_code_says`, in `tests/importer/test_raw_records.py`.
