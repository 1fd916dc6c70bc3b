# A root past a right angle is refused

Bug `base-case-past-a-right-angle-is-refused`, in 0.8.0 and 0.9.0.

**Problem.** Feeder network 1005040099 is `diverged`. Three units each send 85 MW into 1.7 + 0.44j pu, and the oracle solves that on the upper branch, with over 90 degrees across the lines.

**Cause.** Only the curve from no load vouches for such a state. On it all units share the imbalance by their schedules, whatever the slack rule. The losses are most of the feeders' power, so their units
go far past their schedules, and reach their own nose at a share of 0.80 and 137 degrees. Under the true rule, the reference bus would bear those losses.

**Fix.** If that curve turns at an implausible state and no root is known, the network is loaded once more, in lockstep and under the true rule. It was thought to need another kind of start between the centers.
But the flat start is one: no power flows there either. Its shunts are whole from the start, so its root must pass the test of the branch.

**Wrong guess.** I first did so only if a search had met an implausible root. Newton's method drops those without a word, so it never ran.

**Cost.** Up to 188 more exchanges in such a refusal, and nothing in any other base case.

**Test.** `test_a_base_case_is_solved_whose_only_solution_has_lines_past_a_right_angle`.
