# A unit that stood still got every export refused

A model tester, whose part was "connectors", found `idle-unit-gets-every-export-refused`. With a center's own list,
nothing was submitted while a solar plant made 0 MW.

## Cause

PowSyBl makes a UCTE node's unit and load only while their power is not 0. And a `.con` change of power at a bus with
nothing in service refused the whole list.

## Fix

`idle.py` keeps such an element of the model in use, out of service, and adds one that a list names. Giving every node a
unit would have added an outage per node to the default list. A change of power leaves idle equipment idle, and the
importer lists it.

## What remains

A RAW fixed shunt whose GL and BL are both 0 is still left out of the model, so a list that names it is refused.

## Test

`test_an_idle_ucte_unit_or_load_is_a_reading`, in `tests/importer/test_feed_goes_on.py`. `test_raw_exports`, in
`tests/importer/test_cycles_equal_fresh_imports.py`, stops the units of a runback.
