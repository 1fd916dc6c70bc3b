# A collapse after settling raised no alert

`collapse-after-settling-raises-no-alert`, found by a model tester of studies and alarms.

**How it showed.** An outage that collapses once a scheme has acted raises no alert and changes no count in events or history.

**Cause.** Events, history and metrics summarised only the instant stage.

**Fix.** The replica lists it among its cautions, in `src/api/alarms/cautions.cpp`, which every view and the alerts show. The counts of unsolved
outages, new elements and new losses, the margin and the metric of the worst loading now cover both stages too. Trends are still of the instant stage.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
