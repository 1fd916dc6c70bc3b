# A feeder lay just past the tolerance

Bug `feeder-lies-just-past-the-tolerance`, found by the audit's `--feeders`. Angles were up to 3.4e-4 rad out, with exact magnitudes.

| Cause | Fix |
|---|---|
| Between held voltages on a resistive line, the errors allowed in the X-nodes and the slack turn the angles some thirty times as far | An area that they would turn by 3e-5 rad asks for one more correction |
| The owner bounded its step across each line, and those add up along a feeder | It bounds each bus's angle too |
| In 30706 the solve was exact. A last refinement, with the X-nodes and the slack held, then pushed the source's residual through a resistive tie | A refinement that moves a tie flow or the reference bus by 2e-5 is dropped. The flow alone missed 110775 |

I took the third for a fault of the fast path, and first marked such areas as weak, which changed nothing.

**Cost.** Two sparse solves in each area at the end of a hard outage, and one exchange on such feeders.

**Test.** `test_a_resistive_feeder_is_exact_across_a_border`.
