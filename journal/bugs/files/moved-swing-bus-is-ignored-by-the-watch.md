# An export that moved the swing bus was solved with the old one

A model tester, whose part was "connectors", found `moved-swing-bus-is-ignored-by-the-watch`. The wrong unit made up for
a lost one, and an overload was missed.

## Cause

The reference counted as part of the solver's start.

## Fix

Another stated reference is a new model, and so is another stated angle in RAW or pandapower. One that the importer
chose follows the dispatch. It gives a new model only where it decides who takes the slack: under `--slack reference`,
or if a running unit without output stands there.

In CGMES and IIDM the reference's angle is a result, which may differ in each export, and it moves no flow. It stays as
in the model, since following it would store a model per cycle.

## Test

`test_raw_exports`, in `tests/importer/test_cycles_equal_fresh_imports.py`, draws changes and restarts, and compares
every angle and every flow after every outage with those of a fresh import.
