# A forecast without rows counted as one

`forecast-without-rows-counts-as-a-forecast`, found by a model tester of studies and alarms.

**How it showed.** A forecast cut after its header replaces the good one, and studies use today's readings without saying so.

**Cause.** The text was tested, and not its readings.

**Fix.** It is refused, and the earlier forecast stays. A clean cut between rows still cannot be seen.

**Test.** `tests/study/test_study_inputs.py`, which fails with 0.7.0.
