# A study says `diverged` for a shortfall

> Still open.

`study-says-diverged-for-a-shortfall`, found by a model that tested the [proof of a deficit](../../decisions/base-case/proving-a-deficit.md).

**How it showed.** A federation's first snapshot had 2,000 MW of load behind weak lines, and 1,000 MW of PMAX in two centers. It was refused as a `shortfall`.
A study of it with no changes failed as `diverged`. Before the proof, both said `diverged`. Only the reason is wrong.

**Cause.** Beyond its span a neighbour's units have no limits, so the study finds no end of the headroom. It should then say `unbalanced`.
But a neighbour declares its span only as megawatts more or less than in a solution, and there was none. So `SlackBound::is_unbalanced` has nothing to add up.

| The same lines, and 2,000 MW of load | The study of each center |
|---|---|
| No solution yet | `diverged`, `diverged` |
| No solution yet, and all units at the first center | `shortfall`, `diverged` |
| After a solution | `shortfall`, `shortfall` |
| After a solution, with all the added load at the first center | `unbalanced`, `shortfall` |

By the code, the same gap is there if the solution's inputs are gone, or it did not share the slack. That was not run.

**Wrong guess.** That a neighbour's own readings widen its span until the study is no longer `unbalanced`. They widen nothing without a solution. With one, the span held the whole headroom, and the reason was right.

**Why it is not cured.** No cure was built. A study must not ask for the proof, nor see the far limits, so `shortfall` is out of its reach. For `unbalanced`, a neighbour would have to declare its whole scheduled
surplus, where it now declares a difference. More would cross than the privacy page admits. Saying `unbalanced` whenever a span is missing would misname every true collapse before the first solution.

**Test.** `test_studies_of_a_shortfall.py`, marked as open where there is no solution.
