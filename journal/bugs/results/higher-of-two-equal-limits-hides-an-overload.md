# Higher of two equal limits hides an overload

A model tester of the models found `higher-of-two-equal-limits-hides-an-overload`. With permanent limits of 100 and 400
MVA, a flow of 322 was not listed.

**Cause.** The highest limit that lasted long enough was chosen, also among equal durations.

**Fix.** `ladders_of` keeps the lowest of each duration, for the thresholds and for `allowed_s`.

**Test.** `tests/solver/test_ladders_of_limits.py`.
