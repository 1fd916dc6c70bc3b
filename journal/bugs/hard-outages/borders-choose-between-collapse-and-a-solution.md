# The borders choose between a collapse and a solution

`borders-choose-between-collapse-and-a-solution`, found by a model that tested 0.9.0 against an independent solver.

**How it showed.** In `case_ACTIVSg2000` with narrow reactive ranges, three busbar faults were `solved` by one or two centers, and a `collapse` with three.
Of all 2,000 busbar faults, 36 were solved in one of three cuts and a `collapse` in another.

**Cause.** The curve of such an outage is an S. It turns at usual voltages, and 0.02 pu further down the plants that stood at QMIN take up their setpoints and bring it forward again.
The way round a turn went from limit to limit, and gave up after 0.03 pu. What was left was a flat start in the owner's area, where a neighbour's plants stay at QMIN whatever the voltages do.

**Fix.** The [descent](../../decisions/hard-outages/descending-beyond-the-turn.md) follows the island's own curve beyond the turn, before any `collapse`.
None of the 2,000 is now solved in one cut and a `collapse` in another, and each cut solves 7 to 35 more. That entry has the cost.

**Test.** `test_three_centers_solve_the_busbar_faults_that_one_solves`.
