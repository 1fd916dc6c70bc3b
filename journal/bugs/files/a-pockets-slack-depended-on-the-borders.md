# A pocket's slack depended on the borders

**How it showed.** A tester solved 17 random pockets under `--slack reference`, whole and in three members. Two differed by 5e-4 pu, and the script was lost.
Drawn anew, 65 of 300 base cases differed by over 1e-4 pu in one cut, and 81 with the members numbered the other way round. The largest gap was 0.013 pu.
So it was no matter of accuracy: the tester's pockets had only been lightly unbalanced.

**Cause.** The first unit at a reference bus takes the whole slack. `split` gives a model's reference buses ranks, so that "first" means the same in every cut.
But all outsiders have one rank. The first was then the first tie of the center with the lowest number.

| Option | Why, or why not |
|---|---|
| Ranks from the boundaries' names | An arbitrary non-member bears it all, and ranks also choose between parts of equal load |
| The largest infeed, by a survey | Up to three more exchanges, and twin ties are equal |
| **All outsiders of the island share equally** | It needs no order, and the manual already said that they share. Chosen |

A stated reference unit in the pocket still takes it all. A stand-in gets one unit for each outsider that its equivalent's shares add up to.
Outsiders are new in 0.9.0, so no stored solution changes. A pocket's angles still turn with the choice of its first outsider, which moves no flow.

**Tests.** `RandomPockets` judges three cuts of each network by a Gauss-Seidel power flow of its own: the base case and both stages of every outage, with schemes.
A third of the networks run on their own units, and those never differed. `TIELINE_POCKETS` draws more than its 60.
In 3,000 networks under each rule, 160,304 of 162,324 states were judged, and all lay within 2.4e-5 pu. The others hold no voltage, have no prime mover or have no solution.
