# The borders left a public outage undetermined

Bug `borders-leave-a-public-outage-undetermined`, staged by a model tester. Branch 424 of `case145` was solved in two areas, and `undetermined` in three.

**Cause.** The first guess was that the curve's waypoints cost too much among 81 ties. But the chain is whole after 22 exchanges. Its end is not ordinary, so a search followed, with 16 attempts
and no bound on its bytes. That passed the outage's 100 MB, and an outage that is cut short has no verdict.

**Fix.** That search ends after 32 MB. The outage takes 68 MB.

**Test.** `test_an_outage_of_case145_has_one_verdict_in_two_areas_and_in_three`.
