# A scattered owner gets a false collapse

`scattered-owner-gets-a-false-collapse`, found by a model that tested the descent in odd cuts. **It is open.**

**How it showed.** In `case_ACTIVSg2000` with narrow reactive ranges, the fault of busbar 7342 is `solved` in 1, 2 and 5 ordinary areas, and an independent solver confirms that state.
If a second center owns 29 scattered busbars, it is a `collapse` at 0.88, in every run, after 330 exchanges. Before the descent it was a `collapse` in both cuts.

**Cause.** Not traced. The [descent](../../decisions/hard-outages/descending-beyond-the-turn.md) is lost or ends early, the older searches find nothing, and the turn then stands as the verdict.

**What was tried.** [Making each path's points repeatable](other-outages-change-a-verdict.md) leaves it as it is, so it is not a matter of timing.
Leaving every lost descent `undetermined` was not tried: one in twenty is lost in that case, most of them at true collapses.

**Test.** `test_a_center_of_scattered_busbars_solves_the_fault_that_one_center_solves`, marked as an open bug.
