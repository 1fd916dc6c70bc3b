# A solved position between two steps was rounded

`solved-tap-between-steps-is-rounded`. A model that tested the cure of `solved-tap-positions-are-passed-over` found it.

**How it showed.** An SV's position of -5.4 gave 1.0507 pu if the SSH had it too, and 1.0451 pu if the SSH had 0.

**Cause.** `present_positions` returned the nearest step, though the CGMES importer interpolates.

**Fix.** It returns the solved position, and the nearest step only within a thousandth of it.

**Cost.** An interpolated step is part of the model. So a feed whose power flow moves taps continuously registers a model for each such position, as it does for one in the SSH.

**Test.** `test_a_solved_position_between_steps_is_interpolated`.
