# The fast path passed a wide turn

Bug `connected-past-a-wide-turn`, found by a model tester of the verdicts.

**How it showed.** On resistive feeders with exporting units, outages were `connected` though their curves ended at a nose, over 0.1 pu from the published state.

**Cause.** The fast path tests the limits at the base voltages. Across a resistance the angle drives reactive power, and in these outages it turned by 0.2 to 1.2 rad, which no guard looked at.

**Fix.** An outage is handed on if the angle across a line, times the line's share of resistance, moves by 0.1 rad. An area with few plants also hands on one that both switches a plant and converges as near a nose.

**Not chosen.** A rule on magnitudes, a switch with a move of 0.05 pu, would hand on 171 outages of `strained-62k`, and miss feeder 4234, which moves by 0.038 pu.

**Result and cost.** The audit got `--feeders`. In its seeds 1,000 to 6,999, 11 such faults became none. `europe-13k` has 22 hard outages for 10, and `west-10k` as many as before.

**Test.** `FastPath.PassesNoWideTurnOfAResistiveFeeder`.
