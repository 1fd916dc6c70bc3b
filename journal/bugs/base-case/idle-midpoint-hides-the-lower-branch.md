# An idle bus hid the lower branch

`idle-midpoint-hides-the-lower-branch`. A model tester of the solver's last fixes found it. The new test of a root's
branch had caused it, and it was never released.

**How it showed.** A long line with a capacitor bank on the way was published at 108 degrees, where 76 is right.

**Cause.** The only bus that fell had no load, and such buses had been exempted above 0.8 pu for the sake of series
capacitors.

**Fix.** The exemption holds only in an area that has one, and in the oracle only in a network that has one. There the
old mistake [was made again](star-point-hides-the-lower-branch-again.md), and the exemption has gone.

**Test.** `tests/solver/regressions/line-with-an-idle-midpoint`.
