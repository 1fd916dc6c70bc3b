# A huge PMAX got the snapshot refused

`largest-number-as-pmax`. A model tester found it, among the public bug reports of other tools.

**How it showed.** A PMAX of 1e42 or more gave `diverged`. On case118, 1e38 was still right, and 1e41 was not.

**Cause.** PMAX is the weight in the shared slack, and sums of weights travel in single precision.

**Fix.** A weight is at most 1e18 pu, which takes all of the slack just as well. I first meant to treat such a value as
`Inf`, which weighs as 10,000 MW, but the rule says "in proportion to PMAX". A stored solution keeps only the slack
scalar, so it is read with the weights that it was solved with: its seal names the rules.

**Test.** `test_units_with_a_huge_pmax_take_all_of_the_slack`.
