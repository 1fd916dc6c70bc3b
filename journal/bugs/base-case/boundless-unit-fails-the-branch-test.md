# Boundless unit fails the branch test

The probe `largest-number-as-pmax` was refused as `diverged`, once base cases took the test for two noses.

**Cause.** That test starts from a random mode, with about one unit of slack. Beside such a PMAX the mode grew at once,
and passed for a reversed one.

**Fix.** A huge column of the slack is rescaled first.

**Test.** `tests/solver/test_boundless_units.py`.
