# Listing a breaker loses the setpoint

A model tester of the models found `listing-a-breaker-loses-the-setpoint`. A unit with `vg_pu` 0 got the model refused
once its breaker was listed.

**Cause.** Setpoints were inherited within a piece.

**Fix.** They are inherited within the true bus, also by a unit that a scheme starts. The list of outages then needs no
check of the model.

**Test.** `tests/solver/test_longer_outage_lists.py`.
