# A moved setpoint hid a turn

Bug `moved-setpoint-hides-a-turn`, found by run 6 of the closing audit in 916017120, `generator-16`. The oracle was right.

**How it showed.** The fast path called a legal state `connected`, though the curve turns back at 0.885 and runs 0.02 pu before it comes forward again.

**Cause.** The lost unit moves its plant's setpoint from 1.001 to 1.021 pu. On the way up, a neighbour's plant goes to QMIN. Then the first reaches QMAX, no voltage is held, and the level falls until the neighbour holds again.
The neighbour's plant holds its voltage at both ends, so the test of the limits never saw it. The corners are not traced for a plant whose setpoint moves.

**A wrong guess.** The rounding of the plants' responses was blamed first. The test had only one plant in it.

**Fix.** An area with few plants hands on an outage that both moves a plant's setpoint and changes the limit state of one of its plants.
At first that had to be the same plant. Then 918001456, `generator-9`, from 1,500 new networks, showed one that holds its voltage at both ends, and is at QMAX in between.

**Limits.** Outages in which only another area's plants end in other limit states are not covered. No network has shown one. Areas of over 32 plants were [covered later](../../decisions/fast-path/guards-at-any-size.md).

**Tests.** `test_a_plant_that_reaches_its_limit_on_the_way_to_a_new_setpoint_hides_no_turn` and `test_a_plant_that_leaves_its_moving_setpoint_and_comes_back_hides_no_turn`.
