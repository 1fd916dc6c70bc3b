# The deadband was checked after one outage only

`deadband-looks-at-one-outage-only`, found by a model that tested 0.9.0.

**How it showed.** A switching cured the worst outage, and left another 0.0005 pu inside the limit. The alarm ended.

**Cause.** Only the worst outage was rebuilt.

**Fix.** All that violated it are, in both stages. For a flow the stored warnings spare all but the worst.

**Test.** `tests/api/test_ending_of_alarms.py`.
