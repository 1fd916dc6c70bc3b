# The outage of a unit lowered its plant's RMPCT

`outage-of-a-unit-lowers-its-plants-share`. It is what the fix of `raw-shares-of-remote-regulation-are-dropped` left,
which a model tester of the part "connectors" found. Of two plants with equal shares, the one that lost a unit made only
half as much as the other.

## Cause

The solver adds up the keys of the running units, so the importer divided RMPCT among them.

## Fix

A negative key is that of the whole plant. A further column would have said so more plainly, but the sign needs no other
stored layout. 0.7.0 would refuse it, so before protocol 9 both the watch and a registration divide the key as they did.
The watch registers the other form after the activation.

Units that stand apart, as behind their own step-up transformers, are plants of their own to the solver, and divide the
share.

## Test

`tests/importer/test_raw_plants.py`, and `tests/importer/test_upgrade_of_imports.py` with replicas of 0.7.0.
