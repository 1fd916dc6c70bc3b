# The borders leave a public outage undetermined

Open bug `borders-leave-a-public-outage-undetermined`, staged by a model tester. Branch 424 of `case145` is solved in two areas, and `undetermined` in three.

**Cause.** All 15 links of its curve hold. But that cut has 81 ties, and every waypoint sends whole Jacobians, so the outage passes its budget of 100 MB after 99 exchanges.
No cure has been tried.

**Test.** `test_an_outage_of_case145_has_one_verdict_in_two_areas_and_in_three`, which is expected to fail.
