# An exported case lost its limits

`exported-case-loses-the-limits`, found by a model tester of the clients.

**How it showed.** export --matpower of a named model writes no rating for an overloaded line, and does not say that limits are dropped.

**Cause.** The MATPOWER writer knows only ratings.

**Fix.** Limits at an end become RATE_A and RATE_C at the nominal voltage. The heading says so, and marks added buses.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
