# Scheme takes a unit past its reactive limit

A model tester of the models found `scheme-takes-a-unit-past-its-reactive-limit`. `add` took a unit with a QMAX of 30
MVAr to 110.

**Cause.** Only `pg` was clamped.

**Fix.** One clamp serves both powers.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
