# Short limit alone is never judged

A model tester of the models found `short-limit-alone-is-never-judged`. A flow at three times its only limit, of 300 s,
was not listed.

**Cause.** Limits that did not last long enough were dropped.

**Fix.** The longest-lasting one then applies, in the base case too.

**Test.** `tests/solver/test_ladders_of_limits.py`.
