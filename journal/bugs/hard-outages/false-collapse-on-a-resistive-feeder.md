# False collapses on resistive feeders

Bug `false-collapse-on-a-resistive-feeder`, found by the audit's `--feeders`. Its two seeds had different causes.

**4747, `branch-19`.** The curve turns at 0.91, runs back to a share of −3.5 while no magnitude moves by 0.003 pu, and comes forward to an ordinary state. The search round the turn gave up at −1.
It now goes on, in growing steps, for as long as the voltages stay near.

**2677, `branch-3`.** The oracle was wrong. The curve does turn, narrowly, at 0.386, and then ends with a line past a right angle. Past a turn only an ordinary state is an answer, so `collapse` is right.
The oracle no longer demands any other state there, and still checks the margin and the last state.

**Test.** `test_a_resistive_feeders_curve_is_followed_to_its_end`.
