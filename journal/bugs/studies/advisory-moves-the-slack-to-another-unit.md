# An advisory study moved the slack to another unit

`advisory-moves-the-slack-to-another-unit`, found by a model tester of studies and alarms.

**How it showed.** With the reference unit off under --slack reference, an advisory study moves the slack, so an overloaded tie shows 0 MW.

**Cause.** The largest unit was chosen again, with an invented size for the stand-in's.

**Fix.** A stand-in wins that choice just if it won it before. If the reference unit is lost since, nobody knows: the outage is `undetermined`, and a
base case `no_equivalent`.

**Cost and limits.** This left `advisory-misses-the-trip-of-the-slacks-heir`.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
