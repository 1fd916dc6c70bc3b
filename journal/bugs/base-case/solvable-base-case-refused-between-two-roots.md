# A base case between two sound roots was refused

Bug `solvable-base-case-refused-between-two-roots`, found by a model tester of the solver's fixes.

**How it showed.** Four buses with 130 idle stubs an area had sound roots at 0.982 to 1.004 pu and at 1.018 to 1.039 pu, and
were `diverged`. The released program published the root between them, with one unit at QMAX and one at QMIN.

**Cause.** Every start led to that middle root, which the new branch test turns down. No twin is sought for a root with no
voltage held, and only a small network pivots.

**Fix.** As a last resort, `regain_voltage_control` lifts every bus by 0.125 pu from such a root, lets the plants switch, and
solves. If that gives no sound root, it lowers them as far.

**Cost.** Up to 40 exchanges more, only where no sound root was found and no plant holds a voltage. `NewtonStep.lift` may be negative.

**Test.** `tests/solver/regressions/base-case-between-two-roots`, which failed before.
