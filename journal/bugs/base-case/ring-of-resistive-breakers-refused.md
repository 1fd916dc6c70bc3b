# A ring bus of resistive breakers is refused

`ring-of-resistive-breakers-refused`. Cured, as [One base state in every cut](../../decisions/base-case/one-base-state-in-every-cut.md#two-refusals) tells. A model tester of the solver's answers found it. `3433e12` has it too.

**How it shows.** Two units with one setpoint stand on a ring of breakers with R = 1e-5 pu and X = 0. The snapshot is refused as `diverged`, though it has a solution with one unit at a limit.
The tester saw 9 refusals in about 125 such versions of public cases, and none in 178 with R = 0. A ring of six buses is solved, and with 1,600 idle buses it is refused for 4 of 12 setpoints and limits.

**Cause,** inferred and not traced. Reactive power moves no magnitude across a pure resistance. So the Jacobian is singular while both buses are held, and no start gets as far as a limit.
A small network has the fallback that switches limits between solves, which often finds the state.

**Considered, and not built.** A reactance added to such a breaker would publish flows that do not meet the model's equations. The fallback for large networks too would not cure the tester's
case118, which has it already, and would make more refusals of unsolvable snapshots `late`.

**Test.** `tests/solver/test_base_cases.py`, with two controls.
