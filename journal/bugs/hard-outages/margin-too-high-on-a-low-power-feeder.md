# A feeder of little power got a margin past its nose

Bug `margin-too-high-on-a-low-power-feeder`, found by a model tester of the solver's answers.

**How it showed.** A feeder of 0.17 MW that lies in three areas, beside one of over 100 buses, had a margin of 0.241 for 0.143. Its last state lay where there is no solution.

**Cause.** An area judges which changes of its Jacobian to send as if sources of 2 pu stood at its X-nodes. The feeder's admittances are 0.01 pu, so no change seemed to matter,
and the owner traced with stale equivalents. Points 0.016 pu from the curve bracketed a nose. Newton's method then never converged on a last state, and the best attempt was published.

**Fix.** An area sends its whole Jacobian once that has changed by 1% at an X-node where it is less stiff than 1 pu, and the tie or its interior has a high impedance. Without that last condition ordinary radial loads sent theirs too. And a nose whose last state does not hold
[goes to lockstep](margin-too-low-in-long-steps.md). That came first, and alone left the networks that are too large for lockstep as they were.

The options, on 200 random networks at a thousandth of their power, with 109 collapses and lockstep turned off:

| Option | Wrong margins | Exchanges of hard outages |
|---|--:|--:|
| None | 14 | 80,551 |
| The sources are no stiffer than the area | 4 | 49,658 |
| Mismatches are weighted by the X-node's stiffness | 3 | 80,978 |
| The whole Jacobian at a weak X-node, always | 0 | 42,794 |
| **The same, once it has changed** | 0 | 43,208 |

The first guess at the cause was the mismatch that a check point may have, which is more than the feeder's whole load. With whole Jacobians and the other fixes, weights cured nothing more
in 993 collapses and took 3 to 9% more exchanges, so they were left out. The tests of a point's voltages do that work at any power.

**Cost.** The large studies take the same exchanges.

**Test.** `tests/solver/regressions/low-power-feeder`.
