# Scheme starts a unit with senseless limits

A model tester of the models found `scheme-starts-a-unit-with-senseless-limits`. Starting a unit with no setpoint gave a
false collapse, and one with QMIN above QMAX a state 100 MVAr out of balance.

**Cause.** Nothing checked the state that a scheme leads to.

**Fix.** `grid::is_legal` checks limits, slopes and cancelling loops as for a snapshot, and the stage is otherwise
`undetermined`. A loop that a scheme closes through another center is not checked.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
