# The deadband held for only 64 outages

`deadband-holds-for-only-64-outages`, found by a model that tested 0.9.0.

**How it showed.** Of 100 acknowledged alarms with an outage each, noise ended 36 and raised them anew.

**Cause.** An alarm whose outage was not rebuilt ended unchecked.

**Fix.** It ends only once it is checked. Those that have waited longest go first, and a small area rebuilds more. So in a large area an end can take several snapshots.

**Test.** `tests/api/test_ending_of_alarms.py`, with 1,100 outages.
