# Short steps round the turns

> How does a base case reach a state that lies past a turn of its reactive limits, in every cut and in few exchanges?

**The problem.** See [the bug](../../bugs/base-case/borders-get-a-solvable-snapshot-refused.md). Of 200 fresh Texas snapshots with two or four trips, 0.9.0's method refused 29 in eight areas, and took 30 and 83 exchanges for two that it solved.

**The method** is Branin's: steps of 0.01 pu along Newton's, and against it while the determinant's sign is turned. With it, 26 of the 200 are refused, and no solution takes over 21 exchanges.
Its root ends the other searches if the limits allow no other. Otherwise it counts only if they find no solution, and then leads to the canonical state.

| The twelve hardest snapshots, in eight areas | Exchanges in all |
|---|--:|
| From the first change of sign, setting out from the model | 201 |
| And the test of the branch shares the last step | 193 |
| Setting out from the first Newton step instead | 177 |
| From the last point before the change of sign | Two fail, and one is refused |

So where the steps fall still decided. The trace of a failure showed a cycle of two points of the same sign, between which a plant beside a stiff tie crossed its whole range.
Now the areas stop such leaps at the setpoint, and a step that leads back halves the reach.

| The same in six cuts, of 3 to 24 areas: 72 runs, none refused | Over 25 exchanges | Mean of the rest |
|---|--:|--:|
| From the model, with a fixed reach | 1 | 13.1 |
| The same, with halving and stops | 2 | 13.0 |
| From the last point before the change of sign, with both | 0 | 11.5 |
| From both at once, which is kept | 0 | 11.2 |

These twelve were also tuned on. Neither start is safe alone, so both run. On 160 further snapshots, the same 18 are refused in 1, 3, 8 and 16 areas, and no solution takes over 13 exchanges.

**What failed.** A reach of 0.015 pu lost two of twelve in 16 areas. Starting after six exchanges whatever the sign, as a prototype did, cost `areas-70k` up to 3.8 MB in snapshots that were about to converge.
That prototype also tried several lengths in each exchange: the least mismatch cured none of the find's three, since it has false minima where plants switch, and the longest step that keeps its sign cured 7 of 13.
