# An advisory study invented a collapse

`advisory-invents-a-collapse`, found by a model tester of the views.

**How it showed.** The estimate of a published snapshot called a solved outage a collapse.

**Cause.** The stand-in alone moved a tie by 1.27 MVAr, so the guard thought that the state had changed.

**Fix.** The state also counts as unchanged if the other present centers' submissions are the published ones.

**Cost and limits.** Why the stand-in collapses was not traced. Once readings have changed, such a collapse is still
shown.

**Test.** `tests/study/test_estimates_and_the_last_solution.py`.
