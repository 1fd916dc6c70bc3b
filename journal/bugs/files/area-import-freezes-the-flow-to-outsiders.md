# The flow to a non-member stayed that of the first RAW export

A model tester, whose part was "connectors", found `area-import-freezes-the-flow-to-outsiders`. With `--area` and
`--watch`, a line was published with 75 MW for 177, and two overloads were missed.

## Cause

The quick path for RAW passed over the buses' voltages as a mere start. The flow at a cut branch's midpoint is computed
from them.

## Fix

`raw_update.py` sets the changed voltages in the loaded network. A bus that a substation splits into nodes has the file
loaded anew.

The first try named the buses as the file does. PowSyBl takes only its merged buses, so every export fell back to
loading. The answers were right, and only the older test of the quick path showed it.

## Test

`test_raw_exports`, in `tests/importer/test_cycles_equal_fresh_imports.py`, draws changes and restarts, and compares
every angle and every flow after every outage with those of a fresh import.
