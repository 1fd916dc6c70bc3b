# A study did not say that an outage is not connected

`study-does-not-say-not-connected`, found by a model tester of the clients.

**How it showed.** In a study, an outage whose state lies beyond a nose is shown as plainly solved by the command and console.

**Cause.** The clients of studies did not ask for that list.

**Fix.** The replica lists it among its cautions, in `src/api/alarms/cautions.cpp`, which every view and the alerts show. They list those outages too.

**Test.** `tests/cluster/test_unconnected.py`, which fails with 0.7.0.
