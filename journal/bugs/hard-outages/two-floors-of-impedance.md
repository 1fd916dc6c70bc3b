# Two floors of impedance

**Problem.** `solve_study --random 965005959 1 --narrow-ranges --stiff-links` finds a bus of the base case 0.012 pu out
(`base-case-out-beside-ties-of-no-impedance`). My first guess was rounding in the published voltages.

**Cause.** The audit's flow through the tie of no impedance is exactly ten times the published one: 0.013768 pu against 0.001377. Each center has 1 MW,
so the solver works on 1 MVA. There its floor is 1e-8 pu, [on purpose](../../decisions/base-case/the-per-unit-base.md), which is 1e-6 pu on 100 MVA.
The oracle (`line_model`) always takes 1e-7 pu, as the manual said. The two floors put bus 1 1.2e-9 pu apart.

| Trial | Faults in that network's 9 cases | Why not kept |
|---|--:|---|
| The solver's floor at 1e-9 pu | 0 | Rounding in a link's flow would pass its buses' tolerance, and stored solutions would need a new rule |
| The oracle's floor at 1e-6 pu | 0 | It suits only this base |

**Which is right.** The solver. The interface gives no floor, and the independent reference has none, so both sides only approximate a link of less. The manual gives the
solver's floor, and the solved case publishes it.

**Cure.** The audit takes the floor from the report, and faults one that the manual does not allow: its product with any center's size must stay under 2e-6 pu MVA.
Working the base out anew would have repeated the solver's sum, in which half ties and DC terminals count, and failed wherever the two rounded to different decades.
Networks with a center of 2 MVA are judged exactly as before.
