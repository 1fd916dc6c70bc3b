# A neighbour's scheme that cut a DC line left a stage undetermined

`borders-leave-a-settled-state-undetermined`. The audit of named models found it: `solve_study --random 947000119 1 --named --only branch-4`.

**How it showed.** One center solved the settled stage, and several called it `undetermined`.

**Cause.** The owner took a DC line for lost only if its end stood in a piece that did not survive. It could not see an end that a neighbour's scheme had
cut off from all ties, or stopped. So the neighbour called such a round unsolvable.

**Fix.** The neighbour already sends its outline after the scheme. The owner now loses each end of the base case that the survivor no longer has in that
outline, and the special case is gone. Nothing more crosses.

**Test.** `test_a_stage_settles_though_a_neighbours_scheme_cuts_a_dc_line` in `tests/solver/test_verdicts_of_hard_outages.py`.
