# The loss of the last unit that holds a voltage

The probe `last-regulating-unit-lost`, found by a model tester of public bug reports, and bug `last-regulating-unit-lost-in-large-areas`,
found by a model tester of the solver.

One unit held the voltage, the others sat at QMIN, and the first tripped. Three buses were `solved` at 3.88 pu, where 0.99 is right.
Larger networks gave up to 3.15 pu, a false `collapse`, or `undetermined`.

With no voltage held, the outage's curve starts on the unstable branch and runs upward. Lockstep and long steps both took its end for the
answer, since it is connected to the base case. The oracle did the same, and a test asserted a state at 12 pu.

Now `solve_outage` gives the curve's root its [standing](../base-case/low-root-published-and-kept.md), for every size of network. If that is not sound, or the
curve has ended with no voltage held, it seeks a sound root: by relaxation from the base solution, and then as a central solver would. With
none, a root on the lower branch leaves the outage `undetermined`. Such an outage may take 120 exchanges more.

A lead from reading the code (K89) is closed with it: the curve that goes on after a switchback in long steps is now followed again in
short ones if it has passed a fold, as the first curve is, and its root is tested like any other. No network was found that shows it.

Tests: `NetworkOfAnySize.HandsTheVoltageOnWhenTheLastRegulatingUnitIsLost`, for every cut and three sizes, and
`RareCurves.GiveWayToAnOrdinaryStateWhereTheVoltagesRunAway`.
