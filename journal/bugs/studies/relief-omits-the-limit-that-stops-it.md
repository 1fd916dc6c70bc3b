# A plan left out the limit that stopped it

`relief-omits-the-limit-that-stops-it`. A model that tested 0.9.0 found it.

**How it showed.** A plan took a second line to 98% of its rating and stopped, with no obstacle listed.

**Cause.** A binding limit was listed only if the best trial came within 2% of it.

**Fix.** Every limit that binds the last program is listed.

**Test.** `test_a_plan_that_stops_short_says_why_in_python_too` in `tests/study/test_what_plans_move.py`.
