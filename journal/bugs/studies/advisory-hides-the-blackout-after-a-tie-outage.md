# An advisory study hid the blackout after a tie's outage

`advisory-hides-the-blackout-after-a-tie-outage`, found by a model tester of studies and alarms.

**How it showed.** The stand-in's invented load decides which part survives, so an outage that darkens the whole asking center shows no loss.

**Cause.** The stand-in's invented load took part in the choice of the surviving part.

**Fix.** It answers surveys with open bounds. That alone left every outage that cuts off a small absent neighbour undetermined, and failed two
existing tests. So the owner recalls how many of its buses the outage darkened in the latest solution. If the ties are the same and one part alone
fits that, it survives. Otherwise the outage is `undetermined`.

**Cost and limits.** On 60 random networks with each neighbour absent, 5 of 4,653 outages lost their estimate with a shared slack. With `--slack
reference` it was 60 of 4,779, where losing the reference unit is undetermined too.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
