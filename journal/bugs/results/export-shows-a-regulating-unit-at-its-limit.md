# Export shows a regulating unit at its limit

A model tester of the models found `export-shows-a-regulating-unit-at-its-limit`. A unit that held a remote bus was
exported on a PQ bus.

**Cause.** The export guessed the mode from the unit's own voltage.

**Fix.** The report says whether a group's unit regulates.

**Test.** `tests/cli/test_exported_modes.py`.
