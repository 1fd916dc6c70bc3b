# `case145` with less than its load was refused

`case145-at-light-load-refused`. A model tester of the solver's fixes found it.

**How it showed.** MATPOWER's `case145` in two areas, at 90% of its load and generation and with `--slack reference`, was refused as `diverged`. Its solution spans
0.915 to 1.207 pu, and 40 steps of less load lead to it from the case's own with no change in the determinant's sign. With the default slack, 80% was refused.
3433e12 publishes the 90%. At the full load, the outages `generator-31` and `generator-48` were `undetermined` for the same cause.

**Cause.** Higher setpoints stand for less load only if the loads are of constant power. This dynamic equivalent has 70 GW in its shunts' conductances, which draw more as the
setpoints rise. The slack sends that over weak lines, so bus 138 falls, which was taken for a sign of the lower branch. Half the load should have cleared the sign,
but the shunts stayed whole while the units beside them were halved, and Newton's method failed.

**Fix.** Less load now halves the conductances too, in the solver and in the oracle. Nothing changes in a network without conductances. At first the rise of the setpoints also
made up, at each bus, what its shunt would draw in addition. That [hid lower roots](negative-conductance-publishes-a-lower-root.md), and was undone.

| Cure | Least load that is published, with shared and reference slack | The two outages |
|---|---|---|
| None | 85% and 95% | `undetermined`, after 263 exchanges |
| Halving the conductances | 75% and 80% | Solved, but the oracle, in its shorter steps, still sees `generator-31` fall at a quarter of the load |
| That, and making up their draw | 70% and 80% | Solved by both |

The loads were tried in steps of 5% from 70%. Below 80% with the reference slack the oracle has no solution either. Halving the susceptances as well cleared the same signs
in a central trial, and was left out: they cause none, and they set the voltages.

**Cost.** None.

**Tests.** `NetworkOfAnySize.TakesNoLoadsOfConstantAdmittanceForTheLowerBranch` and `tests/solver/test_base_cases.py`.
`NetworkOfAnySize.LeavesALowerRootBesideALoadOfConstantAdmittance` guards the other side, and passed before too.
