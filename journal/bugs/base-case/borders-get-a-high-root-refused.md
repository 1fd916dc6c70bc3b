# The borders get a high root refused

Bug `borders-get-a-high-root-refused`, found by a model tester of the solver. It is open, and version 0.7.0 has it too. A solvable snapshot is refused, in some cuts only.

**How it shows.** A plant exports through a resistive line. Feeder 7700129 is published with 1.683 pu in one or two areas, and is `diverged` in three.
So is 7700171, with 1.509 pu, in one cut of five. These were 2 of 1,500 feeders.

**Cause.** Not traced. Both roots lie over 1.5 pu, where `BaseCase::consider` takes only the one from the curve from no load. Some cuts probably lose that curve.

**Test.** `test_a_root_far_above_the_usual_voltages_is_found_in_every_cut`.
