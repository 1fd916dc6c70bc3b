# Lost tie hides two noses

A model tester of the verdicts found `lost-tie-hides-two-noses`. After a tie's outage, twin feeders were published on
their lower roots. The excuse for poles, in the cure of `two-feeders-are-published-on-the-lower-branch`, had caused it.

**Cause.** Two parts of the boundary's mode move no flow, and never faded: that at a lost tie's X-node, and a turn of
all angles. Rounding errors were then judged as the mode, and could pass for a pole. The turn was harmless only while
the first X-node held the gauge, since the start's first random number is nearly 0.

**Fix.** Both fade. The first guess, the X-node alone, changed nothing; printing the mode showed the turn.

**Test.** `tests/solver/test_hidden_noses.py`.
