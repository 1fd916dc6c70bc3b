# Scheme closes what the outage took

A model tester of the models found `scheme-closes-what-the-outage-took`. A scheme closed the spare on a fallen tower,
and the outage looked secure.

**Cause.** What was out in the base case was dropped from the outage before the moves were applied.

**Fix.** `Settled::elements_of` takes the moves, and keeps what they would put in. Cost: such an outage takes the
general path.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
