# Lines were listed as transformers

`factors-misname-transformers`. A model that tested 0.9.0 found it.

**How it showed.** In a MATPOWER case, every branch without charging had a `tap` factor.

**Cause.** The case has no mark of a transformer at a ratio of 1, and we had guessed by the charging.

**Fix.** A branch is listed only if it has a ratio or a shift, or joins two voltages. This claims less: a transformer at a ratio of 1
between equal voltages has no factor, and a shifter at 0 has none for its shift.

**Test.** `test_a_line_without_charging_is_no_transformer` in `tests/study/test_what_plans_move.py`.
