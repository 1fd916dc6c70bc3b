# An unlimited absent unit failed the study

`advisory-fails-on-an-unlimited-unit`, found by a model tester of the views.

**How it showed.** With an infinite PMAX at the absent reference unit, unchanged readings were `diverged`.

**Cause.** The fix for an idle reference unit took away the bound on the stand-in's range, so its output was infinite.

**Fix.** The range ends at a slack of 16.

**Test.** `tests/study/test_estimates_after_own_changes.py`.
