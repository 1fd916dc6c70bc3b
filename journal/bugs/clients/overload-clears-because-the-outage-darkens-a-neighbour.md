# An overload was cleared because the outage darkened a neighbour

`overload-clears-because-the-outage-darkens-a-neighbour`, found by a model tester of studies and alarms.

**How it showed.** An overload is called cleared when it vanishes because an already islanding outage now also darkens a neighbour's town.

**Cause.** Only an outage that had newly become islanding was doubted.

**Fix.** No islanding outage clears an alarm.

**Cost and limits.** Real cures after such outages are `unknown` too.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
