# Activation refuses a tapped tie

A model tester of the named models found `activation-refuses-a-tapped-tie`. The cure of `tap-position-of-a-tie-crosses`
caused it, and it is open.

**Cause.** A neighbour without the table of steps had to state the tapped circuit, and the owner now declares the
untapped one.

**Weighed.** Declaring both would send the position again. Declaring the circuit at the model's position would part two
owners who import at different times. The older bug leaked the position and refused snapshots at every move, so its cure
stays, and the changelog gives the step.

**Test.** `tests/cluster/test_named_models_through_an_upgrade.py`, which is expected to fail.
