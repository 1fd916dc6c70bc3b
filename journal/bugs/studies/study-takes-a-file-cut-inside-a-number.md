# A study took a file that was cut inside a number

`study-takes-a-file-cut-inside-a-number`, found by a model tester of studies and alarms.

**How it showed.** The command and Python take a file of changes cut inside its last number, and study 15 MW for 150. Same cause as
study-takes-a-cut-off-file.

**Cause.** The same as in [the other tester's find](study-takes-a-cut-off-file.md).

**Fix.** The same.

**Test.** `tests/study/test_study_inputs.py`, which fails with 0.7.0.
