# A neighbour answers a study beyond the bound

`neighbour-answers-a-study-beyond-the-bound` is left of [a model tester's find](studies-list-a-neighbours-units.md). It is open.

**How it shows.** Only the asker's replica checks the bound, after the solve. It gives no flows, but has had the
neighbour's answers. Far beyond the bound, a study still ends as `unbalanced` or as a `shortfall` by the neighbour's headroom.

**Why the neighbour cannot check it.** The bound counts from the same study without the asker's changes, and those stay
at home. Take a second run, in which the changed values are the asker's readings in a refused snapshot, and the study has
no changes. The neighbour gets the same questions, and must answer. Only the asker's word tells the runs apart. A fixed
bound, and one on each question, [refuse sound studies](studies-list-a-neighbours-units.md).

**Built, and dropped.** `Conductor::refuse` called every `shortfall` of a study with changes `unbalanced`. The test then
passed, and so did 42 other tests of studies. But it only relabels what the asker's replica has already heard, so the bug
stays. And it gave a wrong reason. With two units at 300 of 310 MW, 25 MW more load is a true `shortfall` that would
move the slack by 1/25, well within the bound. It came back as `unbalanced`. Telling the two apart takes the neighbours'
headroom, which is the secret.

**Test.** `tests/study/test_slack_bound.py`, which is expected to fail.
