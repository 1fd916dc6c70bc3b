# A named model differs from the audit

`named-model-differs-from-the-audit`, found by run 7 of the project's audit, in 7 of 3,000 named models.

| Seed | Case | Fault |
|--:|---|---|
| 947000042 | `branch-59`, settled | A node is 0.015 pu out |
| 947000115 | `generator-21` | A node is 0.023 pu out |
| 947001739 | `branch-27` and `busbar-56`, settled | A node is 4e-4 pu and 0.004 rad out |
| 947000248 | `busbar-29` | `shortfall`, but `collapse` in one area |
| 947002347 | `bus-row-7`, settled | The same |
| 947000503 | `branch-18` | `collapse`, but `shortfall` in one area |
| 947002384 | The base case | Solved, but `diverged` in one area |

Four were the solver's, from two causes, and three were the audit's.

**A root outranked a turn** (947000248, 947000503, 947002347). In both cuts the chain showed the same turn. In one, a search also passed it and found a root beyond the headroom, and the check put that first.
Now what the chain meets first decides. Such a root gives a `shortfall` only where no turn is shown. That changed one kept verdict, `busbar-10` of 174001354, to a `collapse` at 0.001. The oracle finds that turn, 0.012 pu wide.

**An island lost its moved tap** (947001739). The outage darkens the ends of two DC lines, and a tap moves in the island that they feed. In the same round a scheme lights those ends again.
The next round then took out no line, so it did not solve that island. The result listed the tap's move beside the island's base state, which is 0.005 pu out.
An outage's rounds now share the islands in which it has ever taken out a line, and solve those again. It was wrong, and is right, whether the island is tied, the owner's alone or another center's alone.
It costs nothing where no DC line is lost, and no message changes.

**The audit held the wrong limits** (947000042, 947000115). Both are second legal states, so the audit solves them anew with the units held at the limits shown.
Holding the first unit of a group let the others fall back to their own setpoints. And a unit 0.007 MVAr inside its range, the last to hold a voltage in its island, was taken to be at its limit.
The others now keep the group's setpoint, and a unit is at a limit within 0.0001 MVAr.

**The main island was a near equal** (947002384). It was taken for a search that depends on the borders, but both cuts solve the same islands. One has 136.9 MW and a solution, and the other 138.1 MW and none.
Centers compare loads to 1 in 64, so either may be the main one, whose failure refuses the snapshot. The audit allowed that after an outage, and now does in a base case.

**Tests.** `test_a_named_model_has_the_states_and_reasons_of_a_central_solve` and `DcLinesThatASchemeBringsBack`.
