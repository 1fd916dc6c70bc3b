# A last state showed reserve that a plant lacked

`last-state-misreports-reactive-output`. A model tester who checked the record against every promise found it.

**How it showed.** The plant beside a collapse was reported at 445 MVAr, where its network took 480.

**Cause.** Its output was the sum over its live lines, without what stands in for the lost one at that share.

**Fix.** The report takes the stand-ins from the equations that were solved.

**Test.** `test_a_plant_in_a_last_state_also_feeds_what_is_left_of_the_lost_line`.
