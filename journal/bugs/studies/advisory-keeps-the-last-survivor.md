# An advisory study kept the last survivor

`advisory-keeps-the-last-survivor`, found by a model tester of the views.

**How it showed.** The asker's load fell below the absent center's, and the outage of their only tie showed no loss.

**Cause.** The cure of `advisory-hides-the-blackout-after-a-tie-outage` copied the last survivor whatever the owner's
load had done since.

**Fix.** The owner reads its last solved readings. The survivor is kept only if the own load has not moved against it by
more than 1/64, the step in which loads are compared. Otherwise the outage is `undetermined`.

**Cost and limits.** More splits are undetermined after a change of load; that was not counted. For a third center's
change, see `advisory-ignores-a-third-centers-load-in-a-split`.

**Test.** `tests/study/test_estimates_and_the_last_solution.py`.
