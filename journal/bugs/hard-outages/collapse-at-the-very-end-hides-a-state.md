# A collapse at the very end hides a state

Bug `collapse-at-the-very-end-hides-a-state`, found by the project's audit in narrow-range network 928001785, `branch-1`, one of 2,000 new ones.

**How it shows.** The outage is a `collapse` at 0.996, and trying all limit states finds a solution.

**Cause.** The first guess was that a search misses another state. There is none: of the nine limit states of the two plants that are left, the nearest passes QMIN by 5e-7 pu, and the next its setpoint by 1.5e-6 pu.
The first is solved within the tolerances, and the exact curve turns at 0.9995. The check left a turn in doubt only in the last 0.0001 of the outage. But this curve moves by 0.0016 pu in all, so the band of the limit rules spans 0.0006 of it.

**Fix.** A turn in the last 0.01 is `undetermined` if the rest of the outage would move no voltage by 1e-4 pu. Giving up every turn past 0.99 was proposed, but a true nose is steep, and its `collapse` is right there too.

**The oracle.** Its trial of all limit states faulted any outage that it could solve, also an `undetermined` one. It still does, unless the state needs the band of the rules. Such a state still refutes a `collapse` or a `shortfall`.

**Test.** `test_a_turn_at_the_very_end_is_no_collapse_if_other_limit_states_solve_the_outage`.
