# A last state had no share at its dark owner

`last-state-share-null-at-a-dark-owner`. A model tester of the solver's answers and the clients found it.

**How it showed.** `share` was `null` at the center that owned the outage and went dark in it.

**Cause.** That area is saved at the end of the outage, with no share.

**Fix.** That of [the 404 in another island](last-state-404-in-another-island.md): the share is in the public result.

**Test.** `test_a_collapse_lists_no_losses_and_has_one_share_whoever_owns_it`.
