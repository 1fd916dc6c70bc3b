# Python's relief left out why the plan stopped

`python-relief-hides-the-setback`. A model that tested 0.9.0 found it.

**How it showed.** A larger plan collapsed, and Python's `Relief` had neither an obstacle nor a setback.

**Cause.** It took only the changes and moves of `plan`.

**Fix.** It has `setback`, `unused`, `mw` and `stage`.

**Test.** `test_a_plan_that_stops_short_says_why_in_python_too` in `tests/study/test_what_plans_move.py`.
