# Rounding feigned a collapse on a steep curve

Bug `rounding-feigns-a-collapse-on-a-steep-curve`, found by run 6 of the closing audit in 916004707, `branch-72`.

**How it showed.** Two buses are left, joined by a tie of 0.001 pu, and their only plant is at QMAX. The outage was a `collapse` at 0.000. In one area it is a `shortfall`, which is right: the unit has 62.5 MW for
91 MW of load. It was first reported as a solvable outage, because the audit's message describes the curve of another island.

**Cause.** The curve moves the voltages by 347 pu per outage, and never turns. The level's stiffness is about 5e-6 pu, beside the tie's 2,000. At one point that the search for a turn had checked, the determinant had the other sign.
[The earlier cure](rounding-on-a-vertical-curve.md) bounds Newton's step at such a point by 0.1 pu, and here it was 0.02. That the error came with the neighbour's equivalent is inferred, since lockstep passes the same place with no change of sign.

**Fix.** Where no voltage is held, that search's turn is left to lockstep if the curve was all but vertical at the last state, or has not grown steeper since, as it does toward any nose.
Voltages over 1.5 pu are exempt: with them included, narrow-range network 926002294, whose voltages rise without bound, went from `collapse` to `undetermined`.

**Cost.** This outage takes 506 exchanges in place of 98, since its curve is now followed down to 0.05 pu.

**Test.** `test_rounding_on_a_steep_curve_that_no_plant_holds_is_no_collapse`.
