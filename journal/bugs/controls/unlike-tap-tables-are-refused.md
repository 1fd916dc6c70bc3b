# Two unlike tables of one tap are refused

`unlike-tap-tables-are-refused`. It is what the fix of `activation-refuses-a-tapped-tie` left, and the model that wrote
that fix noted it.

**How it showed.** If both owners of a tie had a table for its tap, and neither had a step with the other's untapped
impedance, snapshots got `tie_disagreement` once protocol version 9 was active.

**Cause.** Each owner offered only its untapped circuit, so that its position stays private.

**Fix.** An owner that cannot take the offer answers with its step of least reactance, wherever its tap stands. If both
do, a second exchange offers both the later of the two, which lies in both tables if they overlap. The from end's half
makes up the difference, as before.

**Weighed.** Offering the present step would tell the position, and offering all steps the whole table.

**Cost.** One field in protocol 9, and one more round trip for such ties. A neighbour that states a wrong circuit learns
one step's impedance, which it could find by trying. Tables with no common step are still refused.

**Test.** `tests/solver/test_taps_of_ties.py`.
