# `tieline advisory` showed a what-if as the estimate

`advisory-command-shows-a-what-if-as-the-estimate`, found by a model tester of studies and alarms.

**How it showed.** While a center is down, tieline advisory shows a colleague's what-if as the estimate, so a real overload reads as cleared.

**Cause.** It took the last study that had an absent center.

**Fix.** It takes the one of the newest readings with no changes, no forecast and every outage. Studies print their changes, and the lists mark them.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
