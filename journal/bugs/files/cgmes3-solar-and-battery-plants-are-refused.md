# One solar, wind or battery plant gets a CGMES 3 network refused

A model tester, whose part was "public reports", found `cgmes3-solar-and-battery-plants-are-refused`. One solar, wind or
battery plant gets a CGMES 3 network refused, with a false cause.

## Cause

PowSyBl does not read `PowerElectronicsConnection`.

## Fix

It is a unit that keeps its active power, with its reactive limits and its control.

## Test

`test_an_infeed_without_a_range_keeps_its_output`, in `tests/importer/test_cgmes.py`.
