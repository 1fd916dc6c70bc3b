# A base case takes a lower legal state

Open bug `base-case-takes-a-lower-legal-state`, found by the audit in feeder 34030. Version 0.7.0 has it too.

**How it shows.** Twelve plants on a resistive feeder allow two states that are legal and upper, from 0.946 to 1.046 pu and from 0.989 to 1.106 pu. The first is published in each of five cuts.
The oracle wants the second, since a bus of the first lies under 0.95 pu.

**Tried.** A [higher start from above](series-capacitor-hides-two-noses.md) does not change the choice.

**Test.** `test_a_base_case_does_not_sink_where_other_limit_states_hold_it_up`, which is expected to fail.
