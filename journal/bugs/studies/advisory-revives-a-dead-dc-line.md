# An advisory study revived a dead DC line

`advisory-revives-a-dead-dc-line`, found by a model tester of studies and alarms.

**How it showed.** A DC line whose far end was dark delivers full power in an advisory study, which calls a real overload cleared.

**Cause.** Every far end stood on a live bus.

**Fix.** An end that the equivalent does not list as running stands on a dark one.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
