# A margin of 0 for 0.41

Bug `margin-depends-on-the-last-snapshot`, found by a model tester of the solver.

In ACTIVSg500 at 1.17 times its load, the loss of a station's busbar was a `collapse` with a margin of 0 in a first snapshot, and of 0.407
in the next ones. The curve ends at 0.413.

Long steps closed a bracket at the very start, where the voltages hardly move, and rounding decided whether they did. Such a nose should have
been probed. But its last point lay behind the start, and the loop took that for a jump that had led back, before any jump was made. The
first attempt at a cure, probing more kinds of nose, changed nothing for that reason.

That test now applies only after a jump, and a [probe](false-collapse-depends-on-earlier-snapshots.md) starts from the base solution if the last
point lies behind it. It finds a state at 0.05, and the curve goes on to 0.406. That takes 40 exchanges in place of 9.

Test: `tests/solver/test_margins.py`.
