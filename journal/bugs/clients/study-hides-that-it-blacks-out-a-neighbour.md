# A what-if that darkens a neighbour read as a remedy

`study-hides-that-it-blacks-out-a-neighbour`, found by a model tester of studies and alarms.

**How it showed.** A what-if that de-energises a whole neighbour reads as a clean remedy in the command and in Python. Same cause as
study-hides-a-split-and-a-neighbours-blackout.

**Cause.** The same as in [the other tester's find](study-hides-a-split-and-a-neighbours-blackout.md).

**Fix.** The replica lists it among its cautions, in `src/api/alarms/cautions.cpp`, which every view and the alerts show.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
