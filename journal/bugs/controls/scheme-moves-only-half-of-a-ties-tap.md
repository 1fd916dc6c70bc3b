# Scheme moves only half of a ties tap

A model tester of the models found `scheme-moves-only-half-of-a-ties-tap`. A scheme that set a tie's tap left the far
bus 0.008 pu too high.

**Cause.** The position changed the shunt at both ends, and a center changed only its own.

**Fix.** A first cure made that stage `undetermined`. Then `tap-position-of-a-tie-crosses` needed the from end to make
up for the whole change, which gives the right state here too.

**Test.** `tests/solver/test_taps_of_ties.py`.
