# A feeder of little power got a margin past its nose

Bug `margin-too-high-on-a-low-power-feeder`, found by a model tester of the solver's answers.

**How it showed.** A feeder of 0.17 MW that lies in three areas, beside one of over 100 buses, had a margin of 0.241 for 0.143. Its last state lay where there is no solution.

**Cause.** The mismatch that a check point may have is more than that feeder's whole load, so it tested nothing. Points 0.016 pu from the curve bracketed a nose. Newton's method then never
converged on a last state, and the best attempt was published.

**Fix.** A nose whose last state does not hold [goes to lockstep](margin-too-low-in-long-steps.md). That test is in voltages too, so it works at any power. Weighing the mismatches by X-node was not tried.

**Test.** `tests/bugs/test_margin_too_high_on_a_low_power_feeder.py`.
