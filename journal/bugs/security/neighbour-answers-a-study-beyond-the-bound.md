# A neighbour answered a study beyond the bound

`neighbour-answers-a-study-beyond-the-bound` was left of [a model tester's find](studies-list-a-neighbours-units.md).

**How it showed.** Only the asker's replica checks the bound, after the solve. It gives no flows, but has had the
neighbour's answers. Far beyond the bound, a study still ended as `unbalanced` or as a `shortfall` by the neighbour's headroom.

**Why the neighbour cannot check it.** The bound counts from the same study without the asker's changes, and those stay
at home. Take a second run, in which the changed values are the asker's readings in a refused snapshot, and the study has
no changes. The neighbour gets the same questions, and must answer. Only the asker's word tells the runs apart. A fixed
bound, and one on each question, [refuse sound studies](studies-list-a-neighbours-units.md).

**Built, and dropped.** `Conductor::refuse` called every `shortfall` of a study with changes `unbalanced`. The test then
passed, and so did 42 other tests of studies. But it only relabels what the asker's replica has already heard, so the bug
stays. And it gave a wrong reason. With two units at 300 of 310 MW, 25 MW more load is a true `shortfall` that would
move the slack by 1/25, well within the bound. It came back as `unbalanced`. Telling the two apart takes the neighbours'
headroom, which is the secret.

**Fix.** That last sentence was wrong: it takes only the neighbours' share of the slack, which their equivalents tell. A
study with changes whose base case is a `shortfall` or `diverged` is compared with the same study without them, like any
that may be too far. If the asker's own change in MW is more than its own units and that share could make up for within
the bound, it is `unbalanced`, whatever the neighbours answered. Otherwise it keeps its reason, as the 25 MW above do.

`diverged` must count too. With a reactive load that never converges, a sweep of the active load would still turn from
`diverged` to the other reason at the neighbours' headroom. The asker's own units count with their changed limits, or it
could set their PMAX to their output and move the slack further with the same MW.

**The same leak in outages.** A user could raise a unit, balanced by a load, until its outage turned from too far into a
`shortfall`. A new shortfall now stands only if the neighbours' equivalents show that all their headroom ends within the
bound. Otherwise it is `undetermined`, like an outage that goes too far.

**Cost.** A study with changes and no solution, or with a shortfall among its outages, is solved once or twice more. A
new shortfall is seldom named, since most neighbours have some unit with more than 1/16 to spare.

**What remains.** A dishonest replica hears the answers, for the reason above. An outage that is a shortfall without the
changes stays one, so easing it until it is not gives the total headroom. Where no comparison has a solution, the reason
stands. The change in MW leaves out losses, and takes all of the asker's tied islands as one.

**Cured in 0.10.0.** The neighbour can check it after all, once the bound counts from a published solution and not from the
asker's word. [Its far limits are then not in the equations](../../decisions/snapshots/a-span-in-place-of-a-censor.md), and the comparisons above are gone.

**Tests.** `tests/study/test_slack_bound.py` and `tests/study/test_limits_beyond_the_span.py`.
