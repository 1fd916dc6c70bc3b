# Activation refuses a tapped tie

A model tester of the named models found `activation-refuses-a-tapped-tie`. The cure of `tap-position-of-a-tie-crosses`
caused it.

**Cause.** A neighbour without the table of steps had to state the tapped circuit, and the owner now declares the
untapped one.

**Weighed.** Declaring both would send the position again. Declaring the circuit at the model's position would part two
owners who import at different times. Accepting only the present position would let the neighbour find it by trying, and
refuse snapshots after each move.

**Fix.** Where two halves differ, the base case first offers each owner the other's circuit. The owner of a tap takes it
if any of its steps gives it, and its half makes up the difference as before. The choice travels with the questions and
the base result, so outages, stored results and stand-ins use the same halves.

**Cost.** New fields in protocol 9, and one round trip where halves differ or a tapped tie is open at its owner. Two
owners whose tables both lack the other's untapped circuit are still refused, though their present steps may agree.

**Test.** `tests/cluster/test_named_models_through_an_upgrade.py` and `tests/solver/test_taps_of_ties.py`.
