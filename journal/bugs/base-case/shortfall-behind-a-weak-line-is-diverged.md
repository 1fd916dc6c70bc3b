# A shortfall behind a weak line is `diverged`

Bug `shortfall-behind-a-weak-line-is-diverged`, found by a model tester of the solver's fixes. The cure of `borders-choose-between-two-reasons` caused it.

**How it shows.** A trip leaves 100 MW of PMAX for 320 MW of load behind 0.31 pu. Version 0.7.0 refuses that as a `shortfall`.

**Cause.** That reason now needs a root beyond the headroom, and the line could not carry the whole load.

**Fix.** As for an outage, whichever comes first decides. The share at which the headroom ends is found in the linear model of the start, so the losses of a collapse play no part. All areas then solve just past that share in lockstep.
A legal, overdrawn state there makes it a `shortfall`. No question is new, and the slack moves no further than the schedules need.

**What failed.** Newton's method alone missed that state in one cut of 61000209 at 1.5 times its load, so the curve is followed beside it. Searching after a mistake of units too made the solve begin again for the exact end of the headroom,
and a hurried refusal took 70 exchanges where its test allows 51. So a network that carries under a tenth of its load is searched only if the model's curve has passed the headroom.

**Cost.** One more search of up to 40 exchanges where the first searches find no root, usually beside them.

**Tests.** `tests/solver/test_plain_shortfalls.py`. One row of `ABaseCaseWithNoSolution.TakesLittleLongerThanItsLongestSearch` now expects `shortfall`: it has 4,746 MW of load for 2,362 MW of PMAX.
