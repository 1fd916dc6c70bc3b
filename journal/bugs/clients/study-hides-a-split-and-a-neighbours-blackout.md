# A study hid a split and a neighbour's blackout

`study-hides-a-split-and-a-neighbours-blackout`, found by a model tester of the clients.

**How it showed.** A study that blacks out a neighbour or splits the interconnection reads as a clean remedy in every client.

**Cause.** No client read a study's `islands`.

**Fix.** The replica lists it among its cautions, in `src/api/alarms/cautions.cpp`, which every view and the alerts show. Python's `Study` also has
`islands`.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
