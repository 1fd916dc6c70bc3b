# A study hid that readings were partial

`study-hides-that-readings-are-partial`, found by a model tester of studies and alarms.

**How it showed.** tieline study does not say that a center's readings were filled from its model, though show does.

**Cause.** Its report had its own list of warnings.

**Fix.** The replica lists it among its cautions, in `src/api/alarms/cautions.cpp`, which every view and the alerts show.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
