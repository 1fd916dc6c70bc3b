# The console buried the smallest margin

`console-buries-the-smallest-margin`, found by a model tester of the clients.

**How it showed.** The console lists settled collapses after all instant ones, so the smallest margin lands on page two.

**Cause.** It joined two sorted lists.

**Fix.** It sorts after merging them, and the settled tile has its margin.

**Test.** `tests/api/test_cautions.py`, which fails with 0.7.0.
