# The oracle disputed a feeder's high root

Bug `oracle-disputes-a-feeders-high-root`, found by the audit's `--feeders`. It called states at 1.42 and 1.50 pu lower ones.

**Cause.** The oracle was wrong. It faded loads and shunts together. A load Q with a capacitor B behind X then has roots only while 4 μQX (1 − μBX) < 1. If Q > B and BX > ½, that fails at
some μ under 1, so both roots turn back, and neither counted as upper.

**Fix.** Such a root is unloaded again, with the injections fading first. It is upper only if that curve reaches flat voltages with no turn at all. Both disputed roots do, and so do three of feeder 31331.

**Test.** `test_a_root_from_a_flat_start_is_upper_for_the_oracle_too`. `ACompensatedFeeder.HasOnlyItsHighRootTakenForUpperByTheOracle` holds it to the closed form.
