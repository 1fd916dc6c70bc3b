# The audit in cuts

> Do strained public cases and imported files get one verdict wherever the borders run?

## The ranges

Each row was committed before its run began. Seeds under 1,000 were for trying the audit itself.

| Run | Solver | `small` | `medium` | `large` | Imported |
|---|---|--:|--:|--:|--:|
| 0 | Before the cures | 73,000,000 | 73,010,000 | 73,020,000 | 73,030,000 |
| 1 | With the first cures | 73,100,000 | 73,110,000 | 73,120,000 | 73,130,000 |
| 2 | With the short steps too | 73,200,000 | 73,210,000 | 73,220,000 | 73,230,000 |
| 3 | With the long moves too | 73,300,000 | 73,310,000 | 73,320,000 | 73,330,000 |
| 4 | Once searches that only propose left a verdict alone | 73,400,000 | | | |

## The design

The earlier audits drew small networks, and padded them with equipment that carries no power. They missed verdicts that depend on the borders of a real one.
`bench.cuts` takes the strained studies' draws, `solve_study` and the oracle, and adds only the cuts and the comparison.

| Choice | Why |
|---|---|
| The oracle is asked only about what no cut solves | Anything else is either agreed or already a fault |
| It uses Newton's method alone | That is what no verdict may contradict, and the exact curve stops at every limit |
| A snapshot need not have a solution | Refusals must agree too. A quarter were refused |
| An import is solved both as its named model and as its `case.m` | The oracle knows no switches or controls, so the named model is only compared between cuts |
| 30 outages for each study | The collapses are nearly all of the time: up to 9 CPU-s each among 44 centers, against 0.1 in one |

## What it found

The imports were WECC 240, Illinois 200 and Texas in RAW, SmallGrid in CGMES and Portugal in IIDM. Run 0 also had the GO competition's 500 buses, whose `case.m` has no solution to draw from.

| Run | Base cases | Of them differing or missed | Outages | `collapse` in some cut | Of them `undetermined` in another | Of them solved in another | Solved only by the oracle |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0 | 109 | 0 | 2,470 | 194 | 19 | 1 | 0 |
| 1 | 101 | 0 | 2,430 | 216 | 6 | 0 | 0 |
| 2 | 156 | 0 | 3,544 | 352 | 14 | 0 | 0 |
| 3 | 162 | 0 | 3,575 | 272 | 15 | 0 | 0 |
| 4 | 60 | 0 | 1,164 | 110 | 5 | 0 | 0 |

That is 588 base cases and 13,183 outages, on five versions of the solver. The aim was 50,000 outages on one, which would take about nine CPU-hours. Only 36 of the studies had over 6,000 buses.

- The outage that one cut called a `collapse` and the others solved is now solved in that cut too.
- [Collapses that a cut leaves `undetermined`](../../bugs/hard-outages/borders-leave-a-collapse-undetermined.md) remain. Of the 54 in runs 0 to 3, 33 still are on the solver of run 4, and 27 of those among over 36 centers.
- Run 1 also faulted an outage in an island that has no base solution. That was the audit's mistake, since such an outage is `undetermined` by rule.

**What it does not see.** It compares reasons, and not states, margins or `connected`. Nor did it draw a base case that 0.9.0 refuses in only some cuts, though such are known: they lie in a narrow band before the nose.
