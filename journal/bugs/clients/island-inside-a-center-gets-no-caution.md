# An island inside a center got no caution

`island-inside-a-center-gets-no-caution`, found by a model tester of the clients.

**How it showed.** When part of a center runs on as an island with no tie, no view says that there is a split.

**Cause.** The views counted the public islands, which leave it out on purpose.

**Fix.** The center's own report counts its islands without a tie. The replica lists it among its cautions, in `src/api/alarms/cautions.cpp`, which
every view and the alerts show.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
