# A huge reactive limit gave a unit 0 MVAr

`largest-number-as-reactive-limit`. A model tester found it, among the public bug reports of other tools.

**How it showed.** With limits of ±1e20, a unit that made 41.7 MVAr was reported at 0.

**Cause.** Its output was computed as a part of the way through its range, where it was lost in rounding.

**Fix.** A range over 1e9 pu is shared as an unlimited one is.

**Test.** `test_a_huge_number_is_no_reactive_limit`.
