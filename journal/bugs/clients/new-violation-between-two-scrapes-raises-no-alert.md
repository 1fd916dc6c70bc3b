# A new violation between two scrapes raised no alert

`new-violation-between-two-scrapes-raises-no-alert`, found by a model tester of studies and alarms.

**How it showed.** Alerts for new violations read only the newest solution, so at Prometheus's default interval a new overload may never raise one.

**Cause.** An event was exported as a gauge of the newest solution.

**Fix.** A scrape walks back to the solution that the last one counted, and adds to two counters, which the rules read beside the gauges. Nothing is
stored, and a replica that nobody scrapes does no work.

**Cost and limits.** A scrape compares up to 300 solutions, in the background after half a second. A replica that was away may raise a late second
warning.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
