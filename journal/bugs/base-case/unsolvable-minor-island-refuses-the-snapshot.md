# A minor island with no solution made the whole snapshot late

Bug `unsolvable-minor-island-refuses-the-snapshot`, found by a model tester of the whole cluster. A regression.

**How it showed.** Open ties left two of three centers as a minor island with no solution. At a round trip of 100 ms the snapshot was `late`, where 3433e12 published it in 11.5 s.

**Cause.** No haste may end such a search, since [time must not call an island unsolvable](haste-publishes-a-solvable-island-as-unsolved.md). It took 289 exchanges in a row. Of those, 240 were
three relaxations that each used their whole budget: from the model, from flat voltages and from the last solution.

**Fix.** Once a base case has taken 32 exchanges with no solution, the relaxation from flat voltages and the whole search from the last solution begin beside it. Their results are
taken in the old order, so the same root is chosen. They do not have the areas conclude on the way, since two states under one answer could not be told apart.
The tester's case is published in 14.7 s.

| Considered | Why not |
|---|---|
| Shorter relaxations | One tangled network in 500 needs over 40 exchanges |
| Beginning all searches at once | A large model with flat voltages would pay three times the work in every snapshot |

**Cost.** A base case that is solved only after 32 exchanges has up to three times the questions in its later ones. One that the last solution rescues takes an exchange more to conclude.

**What remains.** A small network's fallback is still up to 108 exchanges, and a solve that begins again for the slack's range takes all of it twice. That is
[heavy-readings-end-as-late](../snapshots/heavy-readings-end-as-late.md).

**Test.** `ABaseCaseWithNoSolution.HasItsLaterSearchesBesideTheFirst` counts the exchanges.
