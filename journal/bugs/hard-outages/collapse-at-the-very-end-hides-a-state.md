# A collapse at the very end hides a state

Bug `collapse-at-the-very-end-hides-a-state`, found by the project's audit in narrow-range network 928001785, `branch-1`, one of 2,000 new ones. It is open, and older than the cures of the audit's run 6.

**How it shows.** The outage is a `collapse`, and trying all limit states finds a solution.

**Cause.** Traced in part. The curve starts with no voltage held, and moves by only 0.0016 pu. It turns at 0.9995, where a plant reaches its setpoint. The oracle does not dispute that turn, but no search off the curve finds the other state.
No cure was tried, for lack of time.

**Test.** `test_a_turn_at_the_very_end_is_no_collapse_if_other_limit_states_solve_the_outage`.
