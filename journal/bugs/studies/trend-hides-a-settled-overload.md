# A trend hid an overload that appears once settled

`trend-hides-a-settled-overload`, found by the model that worked on the views.

**How it showed.** A line that a relay overloads had no violation in its trend. Nor had any, in a solution with over a
million.

**Cause.** A trend read only the instant stage's listed violations.

**Fix.** It takes the worst of both stages, listed or not, and gives its `stage`.

The console's empty list of violations said there were none after any solved outage. It now repeats the caution.

**Test.** `tests/api/test_cautions.py`.
