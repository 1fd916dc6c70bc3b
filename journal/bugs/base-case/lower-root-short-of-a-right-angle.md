# A lower root was published short of a right angle

`lower-root-short-of-a-right-angle`. A model tester of the solver's fixes found it. The new test of a root's branch had caused it, and it was never released.

**How it showed.** A tie with R/X = 0.3 between two plants was published at 85.8 degrees, where 60.8 is right.

**Cause.** Buses that hold their voltages never fall, and angles were tested against 90 degrees. A line delivers most at the angle of
its impedance, here 73.3 degrees.

**Fix.** A line past that angle that opens further as the setpoints rise is a sign of the lower branch. [Less load decides](tapped-series-compensated-line-refused.md), so a weak line
that the rest of a mesh holds open is not mistaken. The oracle has the same sign. It costs one pass over the lines for each root.

**Test.** `NetworkOfAnySize.LeavesALowerRootThatIsShortOfARightAngle`.
