# Trigger in MW ignores a reverse flow

A model tester of the leads found `trigger-in-mw-ignores-a-reverse-flow`. A relay at 250 MW never fired at 300 MW in the
other direction.

**Cause.** A trigger in MW was signed, unlike a limit.

**Fix.** It goes by size, unless a bound is negative. Cost: a relay that relied on the sign needs such a bound, as the
changelog says.

A first version also took a lone `low` of 0 by size, so that it could never fire. An older test of such a reverse-power
relay failed, and that bound now keeps its direction.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
