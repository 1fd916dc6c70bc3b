# An upgrade turned an empty forecast into failures

`upgrade-turns-an-empty-forecast-into-failures`, found by a model tester of the views.

**How it showed.** A forecast that was taken back under 0.7.0 failed every study for its time.

**Cause.** The new refusal of a forecast without rows also applied to stored ones, and ignored the row `end`.

**Fix.** Only a bare header is refused, and only when it is sent. A stored forecast without readings counts as none, so
its center is in `without_forecast`.

**Cost and limits.** None.

**Test.** `tests/cluster/test_studies_through_an_upgrade.py`.
