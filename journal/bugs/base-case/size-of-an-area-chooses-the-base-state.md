# The size of an area chooses the base state

Bug `size-of-an-area-chooses-the-base-state`, found by a model tester of the solver. It broke the promise that no result depends on the borders.

**How it shows.** Feeder 34030 gets 90 idle buses at its source. If the first center owns them, 0.946 to 1.046 pu is published. If the second does, 0.989 to 1.106 pu.
Version 0.7.0, and the program before f60c9fe5, publish the first state in both cuts.

**Cause.** [The search for a higher state](base-case-takes-a-lower-legal-state.md) replaces the canonical state only after a sag, and only an area of up to 100 buses tells of one.

**Fix.** That search is removed, and its bug is open again.

**Test.** `test_a_sagging_feeder_has_one_state_whoever_owns_some_idle_buses`.
