# The audit at real size

> How can the oracle judge the code that only large networks run, and what does it find there?

## The problem

The audit drew networks of up to 40 buses. The solver took other searches past 32 plants, 100 loaded buses or 100 ties, so no real federation ran the code that had been audited.

## Padding

`--padded` adds 33 plants and 1,501 loaded buses to each area, and 101 ties, none of which carries power. The verdicts must not change, so every hard case that was ever kept becomes a large one.

| Choice | Why |
|---|---|
| The oracle solves a core, with one of each plant and tie | The original network alone is not as strict or even right: a padded plant keeps an island running after its last real unit is lost. Every other row is compared with the bus that it hangs on |
| The ties join six centers in a row | With two, each has 101 X-nodes, and its updates grow with their cube. Eight networks took 11.6 CPU-seconds with two centers, 5.4 with 6, 6.7 with 11 and 7.4 with 35, against 2.4 with no ties. With two, the kept cases were given up after 140 CPU-minutes and 20 GB |
| No plants where reactive limits are off | There a plant with no range holds its voltage. The comparison of the padded rows found that mistake |
| A named model is judged whole | Its audit has no central curve to spare |

On `4bc4a1b4`, 250 of the 268 kept cases ended within 40 s each. They had 11 wrong reasons or margins, and over 20 unbroken curves that were not `connected`.

It also showed a fault that is not one of size. One bus whose plant is at a limit has any voltage, and with a spur on it the determinant's sign is that of its rounding.
A change of that sign was published as a `collapse` at 0 (170034181, `branch-31`). The closing check now takes no turn from a curve that is vertical at its last state too.

## Grafts

Padding shows no interplay with equipment that works. `--grafts` hangs a random feeder on a public case, and takes the outages near it.
Half of the feeders are loaded until a dip of 0.002 to 0.02 pu takes them past their nose, since few random ones lie so near. A seed costs 3 to 9 CPU-seconds on 2,000 to 3,000 buses.

## The ranges

Each row was committed before its run began. After a cure, the next run of that sort takes a new row.

| Run | 10,000 small | 1,000 `--narrow-ranges` | 1,000 `--feeders` | 1,000 `--named` |
|---|--:|--:|--:|--:|
| 1 | 951,000,000 | 961,000,000 | 310,000 | 971,000,000 |
| 2 | 952,000,000 | 962,000,000 | 320,000 | 972,000,000 |
| 3 | 953,000,000 | 963,000,000 | 330,000 | 973,000,000 |

| Run | 500 small, `--padded` | 250 narrow, `--padded` | 250 feeders, `--padded` | `--grafts`, 40 on each of five cases |
|---|--:|--:|--:|--:|
| 1 | 981,000,000 | 991,000,000 | 410,000 | 510,000 |
| 2 | 982,000,000 | 992,000,000 | 420,000 | 520,000 |
| 3 | 983,000,000 | 993,000,000 | 430,000 | 530,000 |

The five are `case1888rte`, `case_ACTIVSg2000`, `case2383wp`, `case2869pegase` and `case3120sp`.
