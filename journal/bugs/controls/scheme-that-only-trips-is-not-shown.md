# Scheme that only trips is not shown

A model tester of the models found `scheme-that-only-trips-is-not-shown`. A scheme that tripped a unit was in neither
`moves` nor `devices`.

**Cause.** It was folded into the outage and dropped.

**Fix.** It stays among the outage's moves. Cost: where its trips make the main part uncertain, the outage takes the
general path.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
