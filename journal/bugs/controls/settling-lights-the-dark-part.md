# Settling lit the part that had gone dark

Bug `settling-lights-the-dark-part`. A model tester of the named models gave the lead. Their audit did not meet it in 400 models, so it was staged.

**How it showed.** An outage left parts of 100 and 90 MW, and a relay then shed 30 MW in the first. The settled stage showed the first part dark and the second lit, though no breaker had closed.

**Cause.** Each round chose the main part anew from all parts, by their loads after the moves.

**Fix.** A round chooses only among the parts that hold something of what was lit before it. The first round on the general path works that out for the instant state. A scheme may still close onto a part that the outage darkened.

**Cost.** Where the parts lie in several centers, the comparison of their loads is of the instant state, in place of the round's.

**Test.** `test_shedding_in_the_survivor_does_not_light_the_other_part`.
