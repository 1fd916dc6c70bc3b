# Boundless unit fails the branch test

The probe `largest-number-as-pmax` was refused as `diverged`, once base cases took the test for two noses.

**Cause.** That test starts from a random mode, with about one unit of slack. Beside such a PMAX the mode grew at once,
and passed for a reversed one.

**Fix.** The slack's column is rescaled if it dwarfs all others. Going by its size alone failed `ADetunedLoop`, where an
area resonates exactly with its half ties and every entry is near 1e14. The test of modes is at the mercy of rounding
there, which deserves a cure of its own.

**Test.** `tests/solver/test_boundless_units.py`.
