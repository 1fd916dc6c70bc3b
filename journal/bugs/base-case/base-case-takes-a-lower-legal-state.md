# A base case takes a lower legal state

Open bug `base-case-takes-a-lower-legal-state`, found by the audit in feeder 34030. Version 0.7.0 has it too.

**How it shows.** Twelve plants on a resistive feeder allow two states that are legal and upper, from 0.946 to 1.046 pu and from 0.989 to 1.106 pu. The first is published in each of five cuts.
The oracle wants the second, since a bus of the first lies under 0.95 pu.

The interface asks only for a legal, upper state that is the same in every cut. The lower one is that, and is even the one that loading from nothing reaches. But the solver already prefers the root that sags least, so the oracle stays.

**Cause.** Bus 17 holds the level in one state, and bus 14 in the other. No search that follows a sag made that exchange.

**A fix that was undone,** in f60c9fe5. A sagging solution in which some plant has switched also gets the trials of plants, which give the highest legal state. That replaces the canonical state only if it sags less.
It changed 2 of 5,000 base cases with narrow ranges, and none of 1,000 small networks and 500 feeders. Those 5,000 and 1,500 feeders had one state in each of four cuts.

**What failed.** A [higher start from above](series-capacitor-hides-two-noses.md), relaxation, 64 drawn limit states and the curve from no load in lockstep gave the lower state or none.

**Its cost.** The trials run beside the search that a sag already starts. This feeder takes 84 exchanges for 83, and 0.52 MB for 0.38. `case300` from a flat start takes 48 for 47, and 11.4 MB for 4.9.

**Why it was undone.** Only an area of up to 100 buses tells its sag, for privacy. So [the borders chose the state](size-of-an-area-chooses-the-base-state.md), which is worse than a legal state that is the same in every cut.

**Test.** `test_a_base_case_does_not_sink_where_other_limit_states_hold_it_up`, which is expected to fail.
