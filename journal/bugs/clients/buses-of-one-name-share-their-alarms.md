# Buses of one name shared their alarms

`buses-of-one-name-share-their-alarms`, found by a model tester of studies and alarms.

**How it showed.** Buses that share a name count as one, so a new violation is called standing and is not counted as new.

**Cause.** A name replaced the number even where it was repeated.

**Fix.** `grid::Counterparts` finds an element in another model: by a name that both have once, or else by its ends with its number or size. A trend
refuses a repeated name.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
