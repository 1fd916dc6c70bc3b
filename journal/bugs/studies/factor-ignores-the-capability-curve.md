# A unit's factor ignored its capability curve

`factor-ignores-the-capability-curve`. A model that tested 0.9.0 found it.

**How it showed.** A unit at the QMAX of its curve had +1.3e-4 pu per MW, where small studies gave -8.8e-4. No plan was found, though 30 MW cure it.

**Cause.** A schedule's effect was only an injection, and rehearsals kept the reactive limits.

**Fix.** A control carries its unit's curve, and the model's own `read_curves` gives the limits at any schedule. A plant at a limit
follows that slope. In a group a member's range is also its key, so the shares shift even at no limit. That is taken from the solver's own
groups, formed again with the moved limits.

**Weighed.** Building the whole network again for each unit would be simplest, but is quadratic, in each of a search's many programs. Groups
do not see each other, so one unit of every group moves in one copy.

**What failed.** My first version moved the units' limits and not the keys, which the control zones hold. A group at no limit then had
-4e-6 pu per MW for a true -8e-5.

**What remains.** A rehearsal reads the limits at its own schedule, but steers by the slope at the last trial's.

**Test.** `test_a_schedule_moves_the_reactive_limits_along_its_curve` in `tests/study/test_what_plans_move.py`.
