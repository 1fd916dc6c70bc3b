# Opposed plants of the island

> How can a driver know whether the island has opposed plants, if each area sees only its own part?

**The problem.** Each area's bit was one-sided: no bit meant none in the island, but a border beside a negative reactance set it falsely. It chose the algorithm of a base case and dropped verdicts of outages.

**The rule.** The count of opposed plants is the difference between the inertia of two Laplacians, and inertia adds up over a Schur complement. If any area hints, each sends its interior's count and both matrices reduced to its X-nodes.
The driver factors their sum. That is exact, so the hint only decides whether an exchange is spent, and no budget of exchanges counts that one.

| Choice | Why |
|---|---|
| The interior's count crosses | A prototype sent nothing from an area that has opposed plants with its ties open, and the doubt stood. But a neighbour's parallel path can outweigh its capacitor, so the cut would still have steered. It is the one count of an interior that crosses, so withholding it was tried again (`experiments/base-states/no-count-of-opposed-plants.patch`, against `c6f41368`). The cut then chose the search in at least 14 of 100 random networks. Masks that cancel in the island's sum would hide it, and were not built |
| It asks also where at most three plants hold | The prototype did not, to save some small networks a few exchanges. There too the hint would have chosen the searches |
| The sum is factored by the areas' own sparse LU, both matrices in one pass | The prototype's dense one is cubic in the ties, which are thousands in a large federation |
| Doubles, in a triangle | The common mode of a Laplacian rests on reactors of 1e-5 pu, which floats would drown beside a stiff tie. It is half the bytes of a Jacobian of floats |
| An outage among many plants counts only the negative reactances whose current it has changed by 0.02 pu | Otherwise one capacitor anywhere would leave every shortfall of a large island `undetermined`. A current is the same in a line and in its halves |

| `case6470rte` with narrow ranges, by nearest bus | Exchanges | MB | CPU-s |
|---|--:|--:|--:|
| Before | 1,012 | 1,768 | 80 |
| After | 7 | 2.3 | 0.2 |

Of eight large studies, one has a hint: the strained one of seed 990304. Its base case fell from 74 exchanges to 6, and its 51 collapses from 828 exchanges, 95 MB and 66 CPU-s to 423, 64 and 31, with the same verdicts.
The other seven base cases send the same bytes as before.

No finding of the oracle differs in 100 random networks with 6,568 cases, and the base states of 600 still agree in four cuts.

**Where an area's bit still counts.** It stops the sparing of distant areas, and two short cuts of the test of the branch. Each then takes the longer way to the same answer.
An area also looks harder for a way past a turn of its own curve, which only proposes a state.
