# The borders get a high root refused

Bug `borders-get-a-high-root-refused`, found by a model tester of the solver. Version 0.7.0 has it too. A solvable snapshot was refused, in some cuts only.

**How it showed.** A plant exports through a resistive line. Feeder 7700129 was published with 1.683 pu in one or two areas, and was `diverged` in three.
So was 7700171, with 1.509 pu, in one cut of five. These were 2 of 1,500 feeders.

**Cause.** A root over 1.5 pu counts only if the curve from no load leads to it. In long steps, some cuts lose that curve. Loading in lockstep does not, but it ran only after a root had failed the test of the branch,
and only a sound root of it counted.

**Fix.** It also runs when the only roots met were implausible. A root of it that is not sound counts if it passes the test of the branch, as in one area.
Accepting such a root only after an implausible one had been met left one cut refused, which meets only the lower root.

**Cost.** A refusal that has met an implausible root, and whose curve has not plainly collapsed, can take 188 more exchanges.

**Tests.** `test_a_root_far_above_the_usual_voltages_is_found_in_every_cut` and `test_feeders_with_such_a_root_are_solved_in_eight_cuts`. Those 1,500 feeders now agree in seven cuts each.
