# An advisory study kept a charged tie dead

`advisory-keeps-a-charged-tie-dead`, found by a model tester of the views.

**How it showed.** The asker had energised a tie that was open at the absent end. The estimate had 1.00 pu for 1.14.

**Cause.** The fix for `advisory-charges-a-dead-tie` blamed the absent end for every tie that had been dark.

**Fix.** A tie that was dark at its closed end is listed in a de-energised island. Only one that was in no island stays
dead.

**Test.** `tests/study/test_estimates_after_own_changes.py`.
