# A study said that an unassessed outage had a solution

`study-says-an-unassessed-outage-had-a-solution`, found by a model tester of studies and alarms.

**How it showed.** A study says that an outage had a solution in a published solution that never assessed it.

**Cause.** A missing outage was taken for a solved one.

**Fix.** Its row has `was_assessed`. The differences now also compare lost load.

**Test.** `tests/study/test_study_inputs.py`, which fails with 0.7.0.
