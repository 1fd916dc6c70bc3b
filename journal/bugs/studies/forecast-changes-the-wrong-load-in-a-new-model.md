# A forecast changed another load in a new model

`forecast-changes-the-wrong-load-in-a-new-model`, found by a model tester of studies and alarms.

**How it showed.** After a new model shifts the rows, a stored forecast changes another load, and the look-ahead misses an overload.

**Cause.** Only the forecast's text was kept, and it was read by the studied snapshot's numbers.

**Fix.** The note keeps the model's digest, and the rows go through `grid::Counterparts`. A row that finds no counterpart, or one with another name,
fails the study as `bad_readings`. That made a forecast ambiguous between a registration and its first solution, so one that means different equipment
in the two models is refused.

**Cost and limits.** A forecast that 0.7.0 took has no digest, and is read by the model of the last solution
that was measured before it was given. That one owner's forecast of a DC flow fails a study as `tie_disagreement` is no bug: so does the same
snapshot, and neither flow is known to be the right one.

**Test.** `tests/study/test_study_inputs.py`, which fails with 0.7.0.
