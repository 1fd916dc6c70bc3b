# The margin of a lost source is too small

Bug `margin-of-a-lost-source-is-too-small`, found by the audit in feeder 131670, `generator-1`. Version 0.7.0 has it too.

**How it shows.** The solver sees a turn at a share of 0.0003. The oracle's curve passes that place with every plant at QMIN, and its voltages run away at 0.053.

**Tried.** I guessed that the far side of the turn lay on a piece where a plant holds its voltage, while none did on the near side. Leaving such turns to lockstep changed nothing.

**Cause.** That guess was right, but lockstep made the same mistake. With no voltage held the curve bends sharply: its speed falls from 24 to 10 pu within 0.0003 of the outage. Its tangent reaches a plant's setpoint, and the curve itself just misses it.

**Fix.** Such a turn is left to lockstep, which believes it only after a step a sixteenth as long. That alone made the outage `undetermined`, since nothing counted voltages that run away. They are now a turn, if the curve has reached 250 pu within 0.05 of the last state.
Two more outages in 500 feeders go from `undetermined` to `collapse`, as the oracle has them.

**What failed.** Counting every runaway gave a margin of 0 to three curves that are vertical from their start, where the oracle has 0.06 to 0.13. The last state must now lie before the vertical part.
That was not enough. The closing audit found a `collapse` in 915019251, whose curve has no turn: the search had climbed to 259 pu at a share of 7e-15. A runaway must now have used the share that its rise needs at its last speed.
`test_a_vertical_rise_is_no_collapse` has that case, which is `undetermined` again.

**Cost.** A few more exchanges for a turn at which no plant holds a voltage.

**Tests.** `test_a_curve_that_passes_close_by_a_turn_is_followed_on` and `test_voltages_that_rise_without_bound_are_a_collapse`.
