# Scheme moves only half of a tie's tap

A model tester of the models found `scheme-moves-only-half-of-a-ties-tap`. A scheme that set a tie's tap left the far
bus 0.008 pu too high.

**Cause.** The position changed the shunt at both ends, and a center can change only its own.

**Fix.** `grid::is_legal` turns that state down, so the stage is `undetermined`. That is the cost. The owner's half
could take up the difference exactly, as a T section, but that was not built.

**Test.** `tests/solver/test_states_that_schemes_lead_to.py`.
