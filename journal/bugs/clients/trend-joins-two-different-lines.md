# A trend joined two different lines

`trend-joins-two-different-lines`, found by a model tester of studies and alarms.

**How it showed.** The console's trend of a named line plots another line's past once a new model has renumbered it.

**Cause.** The number was looked up anew in each solution's model.

**Fix.** It is looked up once. `grid::Counterparts` finds an element in another model: by a name that both have once, or else by its ends with its
number or size. Looking it up in a page's newest model, as first planned, would let two pages differ. So it is the latest solution's, or that of
`numbered_as`, which the console passes.

**Cost and limits.** Cached trends keep one copy of each model version.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
