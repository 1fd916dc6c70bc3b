# An advisory study froze units that stood at a limit

`advisory-freezes-units-that-stood-at-a-limit`, found by a model tester of studies and alarms.

**How it showed.** An absent center's units at full output never move down in an advisory study, so an overloaded tie shows 0 MW.

**Cause.** The stand-in's units were sized by the slope at the last slack, which is 0 for a unit at a limit.

**Fix.** Each tie gets units for each side of zero, and the equivalent's `kink` gives the other side's shares.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
