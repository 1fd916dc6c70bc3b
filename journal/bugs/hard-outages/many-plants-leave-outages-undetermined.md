# A staircase of turns left solvable outages undetermined

`many-plants-leave-outages-undetermined` and `way-round-lands-off-the-curve`. The audit with 201 working plants in each area found both: 983030055 `branch-10` and 983060029 `branch-17`.

**Cause.** They are one bug. The oracle's curves have 44 and 18 turns of up to 0.0016 pu, and reach the whole outage. The network is past its nose but for the small plants, which hold up its level together.
Each holds it only within 0.0002 pu, and between two of them Newton's step leads away. No budget passes so many turns, at some 50 exchanges each. Relaxation came within 0.002 pu of the first root and drifted off.

**A wrong guess.** We suspected `is_adrift`. Of 23 `undetermined` outages in 250 such networks (`RUN` 7), it caused one. The oracle solves none of the 23. The other 22 are staircases too,
whose searches were still passing turns.

| Tried | 983030055 | 983060029 |
|---|---|---|
| A central solver's attempts | No root | No root |
| Droops about the first outputs, with gains that grow by half in each step | A root on the lower branch | Lost |
| The same, about the last outputs | At rest beside the root, which switching then missed | A root with no voltage held |
| The same, about the middles of the ranges | Likewise | Within 0.0003 pu, then lost |
| Those, halving the band only once Newton's method has followed, from 0.05 pu | Too little support: it rises to the lower branch | Lost at 0.0008 pu |
| From 0.0125 pu, and then each plant near the level tried as the one that holds it | Lost at the first halving | Solved, in 161 exchanges and 15 MB |
| **From 0.0125 pu, with each plant judged by the band that it had** | Solved, in 329 exchanges for 492, and 7.9 MB for 65 | Solved, in 180 for 252, and 6.8 MB for 18 |

**Fix.** Where the searches leave an outage in doubt, and the plants are too many for a wide one, one more follows. Every plant droops about the middle of its range, which smooths the stairs,
and the band is halved down to 1e-4 pu. It takes about 20 exchanges, and gives up after 10 where there is no solution. Halving the band at fixed voltages had sent a large plant to its limit, though its error
was about to halve too. With that mended the trials of single plants were not needed, and we took them out.

We first ran it beside the others at every flat or narrow turn. On the strained study 990305 that gave four true collapses ten more exchanges each, and the longest chain 16 for 10.
It cannot be tried by the owner alone first, as relaxation is. In 983060029 the stairs are in another area, whose X-nodes hardly move.

**Left.** A staircase that ends in a true collapse is still `undetermined`, as 1% of these networks' outages are. A margin needs links through all its turns.

**Test.** `test_an_outage_is_solved_whose_curve_is_a_staircase_of_turns` in `tests/solver/test_audits_at_real_size.py`.
