# A relief said that no control helps, though a listed one cured

`relief-denies-that-a-listed-control-helps`. A model that tested 0.9.0 found it.

**How it showed.** For two overloads, no plan was said to help. A setpoint cured one, and a phase shifter the other.

**Cause.** That no control can do more was what two empty fields meant. So it was also said where plans never move a control, where the
trials were spent, and where a program failed.

**Fix.** An uncured plan names its end. One more program is posed at the plan's own state, with no budget. Unless that gains less than
the plan's aim, the setback is `search_ended`. Controls that would gain more than that and are not moved are in `unused`, with the setback
`other_controls`. Plans move no new kind of control.

**What remains.** Both tests are linear, so a large move past a hump is not seen. `relief-search-stops-short` is not cured, but now says so.

**Test.** `test_controls_that_would_help_and_that_no_plan_moves_are_named` in `tests/study/test_what_plans_move.py`.
