# Tap position of a tie crosses

A model tester of the models found `tap-position-of-a-tie-crosses`. The neighbour read a tap's position from the tie's
declared reactance, and every snapshot was refused unless it stated that position too.

**Cause.** The position multiplied the circuit that both owners declare and compare.

**Fix.** Both declare the untapped circuit. The from end's half is whatever, in cascade with the other's, makes the
tapped one. A half that is open is carried by the neighbour, which is told only the shunt that it comes to. That shunt,
like the tie's flows, may still reveal the position.

**Cost.** The to end cannot work out the far end's flow any more, so only the from end's `verify` checks it.

**Test.** `tests/solver/test_taps_of_ties.py`.
