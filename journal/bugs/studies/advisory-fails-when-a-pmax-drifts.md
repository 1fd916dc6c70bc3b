# A drifting PMAX failed an advisory study

`advisory-fails-when-a-pmax-drifts`, found by a model tester of the views.

**How it showed.** With no reference unit running, a PMAX of 200.1 for 200 MW beside an absent 1,500 MW gave
`no_equivalent`.

**Cause.** `same_slack_unit` compared exact values, so it also told more than a survey does.

**Fix.** It compares the center's own answers to the finest survey, which are all that decides who takes the slack.

**Cost and limits.** Still open: a PMAX that crosses a step toward taking or losing the slack. The equivalent is the
same whether the absent unit has 201 or 1,500 MW, and the base case's survey is not stored. So what is kept cannot tell
the two apart, and the study refuses. Storing the survey's bounds was not tried. It would be enough for the combiner to
name, in each center's scope, the precision at which it last asked that center. No answer changes within that step.
The center's own record will not do, since a sibling may have answered a finer question.

**Test.** `tests/study/test_estimates_after_own_changes.py`.
