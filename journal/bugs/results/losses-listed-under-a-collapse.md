# A collapse listed part of its dark load

`losses-listed-under-a-collapse`. A model tester of the solver found it.

**How it showed.** If the owner's area went dark and the rest collapsed, the owner listed its loss and the others did
not.

**Cause.** A dark area is concluded as if the outage were solved, before the verdict is known.

**Fix.** The verdict decides: an outage without a solution lists no losses. Doing that when the answer is written also
mends stored solutions.

**Test.** `test_a_collapse_lists_no_losses_and_has_one_share_whoever_owns_it`.
