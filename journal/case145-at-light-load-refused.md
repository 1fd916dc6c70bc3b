# `case145` with less than its load is refused

`case145-at-light-load-refused`. Open. A model tester of the solver's fixes found it.

**How it shows.** MATPOWER's `case145` in two areas, at 90% of its load and generation and with `--slack reference`, is refused as `diverged`. Its solution spans
0.915 to 1.207 pu, and 40 steps of less load lead to it from the case's own with no change in the determinant's sign. 100% and 95% are published.
With the default slack, 80% is refused.

**A regression.** 3433e12 and 52d0b08 publish the 90%. By the code it comes from e24eea1, the fix of [a lower root after a unit tripped](lower-branch-published-after-a-unit-trips.md),
which lets fewer roots pass as twinless. That was not bisected. The refusal at 80% is older: 52d0b08 has it too.

**Cause,** read and correlated but not traced. The case is a dynamic equivalent with large loads of constant admittance, which draw more over weak lines when the setpoints rise.
So bus 138 falls, by 0.39 for each unit of rise, which is a sign of the lower branch. In a sweep of 40, just the snapshots with a fall of over 0.3 were refused. `with_half_the_load`
should clear the sign, but halves only the loads of constant power, and that makes this fall steeper.

**No cure was tried.** The fix stays, because the bug that it cured was a wrong answer, and a refusal is not.

**Test.** `tests/bugs/test_case145_at_light_load_refused.py`, expected to fail. It passes with 52d0b08.
