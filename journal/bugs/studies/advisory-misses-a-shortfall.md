# An advisory study missed a shortfall

`advisory-misses-a-shortfall`, found by the model that worked on the views.

**How it showed.** The loss of 300 MW was `estimated`, with 270 MW of headroom.

**Cause.** A stand-in has twice its told headroom, so that it invents no shortfall. Nothing checked whether an estimate
used the second half.

**Fix.** The collector weighs that use against what the present centers have left, and otherwise leaves the outage
`undetermined`. The conductor repeats the equivalent's figures for this. Trusting the slack that the last solution
reached was dropped: a present center's unit may have carried it.

**Cost and limits.** With 2% more load, 0.7% of solved outages are `undetermined`, and 2.9% with 30% more. A base case
in the doubtful half is still estimated, with a caution and its outages `undetermined`. See also `advisory-misses-a-hidden-limit`.

**Test.** `tests/study/test_what_estimates_miss.py`.
