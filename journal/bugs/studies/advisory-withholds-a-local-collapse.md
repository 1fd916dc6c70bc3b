# A plain local collapse was undetermined

`advisory-withholds-a-local-collapse`, found by a model tester of the views.

**How it showed.** An own feeder's collapse, with a margin of 0.11, was withheld since a small absent neighbour stood at
QMAX.

**Cause.** A neighbour that might begin to hold its voltage put every new collapse in doubt.

**Fix.** Not so if, at the last state, some voltage runs by over 0.5 pu for the whole outage and no tie by 0.001. The
ties' move alone failed: the false collapses of seed 75 have none either. But there a limit ends the curve, and nothing
runs faster than 0.002.

**Cost and limits.** The threshold lies between those cases and the feeder's 1.8. It is no proof.

**Test.** `tests/study/test_estimates_after_own_changes.py`.
