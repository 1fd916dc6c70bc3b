# Scheme listed first fires for an open switch

A model tester of the named models found `scheme-listed-first-fires-for-an-open-switch`. The outage of an open switch
shed load, if its scheme came first in the list and tripped that switch too.

**Cause.** The switch was marked as only the scheme's, so the outage seemed to name nothing.

**Fix.** Naming it takes the mark off.

**Test.** `tests/solver/test_what_schemes_cut_off.py`.
