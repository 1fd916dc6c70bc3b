# Two unlike tables of one tap are refused

`unlike-tap-tables-are-refused`. It is what the fix of `activation-refuses-a-tapped-tie` left, and the model that wrote
that fix noted it. **It is still open.**

**How it shows.** If both owners of a tie have a table for its tap, and neither has a step with the other's untapped
impedance, snapshots get `tie_disagreement` once protocol version 9 is active.

**Cause.** Each owner offers only its untapped circuit, so that its position stays private.

**Weighed, and not tried.** Offering the present step would tell the position. Offering a fixed step of the table needs
a further exchange.

**Test.** `tests/solver/test_taps_of_ties.py`, which is expected to fail.
