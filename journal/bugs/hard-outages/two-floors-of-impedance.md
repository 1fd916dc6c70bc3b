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

**State.** The published state solves the solver's network. The manual now gives the floor. The test is still an open bug: the oracle should derive the
floor from the network's size, and no time was left to have that change of a test checked.
