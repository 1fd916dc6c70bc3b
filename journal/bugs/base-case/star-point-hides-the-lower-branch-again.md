# Any negative reactance let an idle bus hide the lower branch

`star-point-hides-the-lower-branch-again`. A model tester of the solver's fixes found it. The new test of a root's branch had caused it, and it was never released.

**How it showed.** With an idle spur of -0.001 pu in the area, a long line was published at 108 degrees, where 76 is right.

**Cause.** Every idle bus of an area with a negative reactance was exempt from the test.

**Fix.** No bus is exempt. [Less load decides](tapped-series-compensated-line-refused.md), at the cost given there.

**Test.** `NetworkOfAnySize.LeavesALowerRootThatOnlyAnIdleBusShowsThoughAReactanceIsNegative`.
