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

## Run 1

It was of `ffbe780e`, on a crowded machine, and **was not finished**. Each range was taken from its start, in pieces.

| Range | Run of it | Cases | Faults | `undetermined` | 0.8.0, same seeds, unpadded | CPU s |
|---|--:|--:|--:|--:|--:|--:|
| Small | 4,000 of 10,000 | 278,019 | 1 | 1.26% | 1.25% | 832 |
| Narrow ranges | 1,000 | 8,394 | 0 | 0.32% | 0.30% | 141 |
| Feeders | 1,000 | 20,699 | 0 | 0.56% | 0.56% | 115 |
| Named | 425 of 1,000 | 74,104 | 0 | 2.9% | Not compared | 421 |
| Small, padded | 200 of 500 | 13,793 | 0 | 1.60% | 1.60% | 473 |
| Narrow, padded | 100 of 250 | 863 | 0 | **0.81%** | 0.23% | 417 |
| Feeders, padded | 110 of 250 | 2,118 | 0 | **2.74%** | 1.04% | 792 |
| Kept, padded | 22 of 268 | 902 | 0 | 4 cases | | 693 |
| Grafts | 96 of 200 | 2,304 | 0 | 0 | | 431 |

The shares are of the lines of `--verdicts`, which count the outages of unsolved islands too.

- The fault is 951001289, `branch-11`: the right state, but not marked `connected`. Version 0.8.0 has it too.
- Two padded ranges miss the aim of at most 0.2 points more `undetermined`. Of the feeders' 36, 33 lose their only real unit. Unpadded that is a `shortfall` with no solve, but padded plants keep the island running with no voltage held.
  The other 3, and the narrow ranges' 5, were collapses. Three that were looked at take about 100 exchanges without the ties, and are given up after 430 with them.
- Among the small networks, 81 shortfalls became collapses, since [a turn now outranks a root beyond it](../../bugs/hard-outages/named-model-differs-from-the-audit.md). The oracle passes them all.
  Ten collapses and five shortfalls became `undetermined`. Two of four that were looked at come from the rule for vertical curves.

Before that run, on other seeds:

| What | Found |
|---|---|
| 1,200 small networks from 949,000,000, and 1,200 named models from 948,000,000 | Nothing |
| 150 grafts | Nothing |
| `--pad-mva`, whose plants regulate: 1,300 narrow ranges, 1,400 feeders and 200 small networks | All among the narrow ranges: five false collapses (1026, 1125, 1179, 2227, 100000025), and one state `connected` past a turn (1242) |

So plants that work find more than idle ones, at a seventh of the cost, since they need neither the ties nor the 1,501 loads.
`tests/solver/test_audits_at_real_size.py` runs a part of each kind, in 5 CPU-minutes.

## Run 2

It was of `98797bb3`, and each range was run whole. The grafts and the padded kept cases were not run, and 0.8.0 was not run on these seeds.

| Range | Lines of `--verdicts` | Faults | `undetermined` |
|---|--:|--:|--:|
| Small | 685,786 | 0 | 1.31% |
| Narrow ranges | 8,729 | 0 | 0.25% |
| Feeders | 21,007 | 0 | 0.61% |
| Named | Not counted | 6 | Not counted |
| Small, padded | 34,893 | 0 | 1.21% |
| Narrow, padded | 2,334 | 0 | **1.11%** |
| Feeders, padded | 4,973 | 0 | **2.23%** |

The six faults are in 972000013, 972000124, 972000138, 972000680 and 972000738. In each, a part with more load goes dark. The audit's `judge_survivors`
still takes any running unit to carry an island, and since `322d9566` one that holds no voltage and shares no slack does not. All five seeds pass
with the solver before that commit, and with a trial of the audit that skips such units. That change to the audit is not made yet. It needs a second reader, and then a new range.

## Run 3, during and after the first speed work

The named audit has the rule on fixed plants now. A first pass, of `56e8343a`, took 1,000 narrow ranges from 963000000, 1,000 feeders from 330000,
2,000 small networks from 953000000, 600 padded ones and 400 named models. It found three faults, all older than the speed work. Two were
wrong answers, and are cured: 963000513, and [973000130](../../bugs/controls/a-listed-scheme-changes-the-survivor.md). Only the end of each listing was kept, so the pass gave no totals.

The second pass was of `e98a4866`.

| Range | First seed | Networks | Cases | Faults | `undetermined` |
|---|--:|--:|--:|--:|--:|
| Narrow ranges | 963020000 | 1,000 | 8,266 | 0 | 27 |
| Feeders | 350000 | 1,000 | 21,189 | 0 | 142 |
| Small | 953020000 | 2,000 | 138,442 | 1 | 278 |
| Narrow, with 33 working plants added | 993020000 | 500 | 4,447 | 0 | 37 |
| Narrow, with 201 | 983020000 | 100 | 953 | 3 | 8 |
| Named | 973020000 | 400 | 69,383 | 0 | 1,777 |

- 953021076, `branch-46`, is `connected` past a turn of 0.0105 pu. It is older than the speed work, and `--no-lanes` gets it right. It was [rounding beside a stiff link](../../bugs/fast-path/rounding-passes-the-plants-test.md).
- The three others have the right state without the mark `connected`: 983020066 `generator-1`, 983020068 `branch-6` and 983020072 `branch-2`.
  **They are new.** Of the seven networks from 983020066, `311f6ffe` has no such fault, `56e8343a` has one, `12d9a4ee` seven and `e98a4866` three. The cause is not traced.

## Run 4, after the second speed work

It was of `23b0df18`: 1,000 narrow ranges from 963090000, 1,000 feeders from 390000, 2,000 small networks from 953090000, 500 with working plants from 993090000,
100 with 201 plants from 983090000, and 300 named models from 973090000. The seeds were chosen before the run, and are written here after it.

It found one fault. In 963090802, `branch-2` was `connected` past a turn. The cure of [two like cases](../../bugs/hard-outages/link-passes-a-narrow-turn.md), made without knowing of it, cures it too.
The ranges were run again on `c495293e`, which has that cure: no fault in 225,236 cases.

## Run 5, the whole audit

`python3 -m bench.solver_audit RUN FOLDER` runs every sort at the size that was asked for. A sort's first seed is 1,000,000,000, plus a million for each `RUN`,
plus 20,000 for each sort before it. **The seeds of this run are those of `RUN` 5, from 1,005,000,000.** If a find is cured, its sort takes `RUN` 6, and then 7.
The final commit takes `RUN` 10. This was committed before any of them ran. `RUN` 90 and above are for trials.

The cure of 823756 takes `RUN` 8.

**A trial on `RUN` 90,** with the solver of `c495293e`, had six faults in the sorts that it finished. It ran all but the padded small networks, one host and the kept cases.

| Find | Outcome |
|---|---|
| Graft 1090220035: a false collapse | [Cured](../../bugs/hard-outages/three-narrow-turns-in-a-row.md) |
| 33 plants, 1090140637: a base case refused | [Cured](../hard-outages/trying-the-small-plants.md) |
| 201 plants, 1090160179: `connected`, 2.2e-4 pu from the curve's end | [Cured](../../bugs/hard-outages/link-rests-on-a-small-plant.md) |
| 201 plants, 1090160090 and 1090160145: the right state, not `connected` | [Open](../../bugs/hard-outages/unbroken-curve-is-not-connected.md) |
| Narrow, 1090020516: a last state off the curve | The oracle's fault. Its curve had leapt to a setpoint at a share of 0, and it no longer counted the base case as a part of it |

**`RUN` 5** had those cures. The last column is 0.8.0 on the same seeds, unpadded. Where it is marked, both shares are of the lines of `--verdicts`, which count the outages of unsolved islands too.

| Sort | Networks | Cases | Faults | `undetermined` | 0.8.0 |
|---|--:|--:|--:|--:|--:|
| Small | 10,000 | 690,966 | 0 | 0.18% | Lines of the first 1,000: 1.41%, now 1.42% |
| Narrow ranges | 1,000 | 8,131 | 2 | 0.18% | 0.16% |
| Feeders | 1,000 | 20,863 | 1 | 0.57% | 0.57% |
| Named | 1,000 | 172,375 | 0 | 2.59% | Not run |
| Small, padded | 500 | 34,602 | 0 | 0.17% | Lines: 1.16%, now 1.17% |
| Narrow, padded | 250 | 2,139 | 0 | 0.61% | 0.47% |
| Feeders, padded | 250 | 5,074 | 0 | **2.11%** | 0.45% |
| Narrow, with 33 working plants | 1,000 | 9,041 | 1 | 0.11% | 0.26% |
| 40 members, in 44 to 80 buses | 200 | 33,844 | 0 | 0.06% | Not run |
| Grafts | 200 | 4,800 | 0 | 0.46% | Not run |

| Find | Outcome |
|---|---|
| Narrow, 1005020776: `connected` past a turn, on the fast path | [Cured](../../bugs/fast-path/a-neighbours-last-plant-touches-a-limit.md) |
| Narrow, 1005020599: a root missed | The audit's fault. Parts of 50.88 and 50.81 MW are near equals, and its search of all limit states allowed only the first |
| Feeders, 1005040099: a base case refused | [Open](../../bugs/base-case/root-past-a-right-angle-is-refused.md) |
| 33 plants, 1005140040: a base case refused | [Cured](../hard-outages/trying-the-small-plants.md) |

**`RUN` 6,** after those cures, had no fault in 8,731 cases of narrow ranges (0.21% `undetermined`) or in 8,851 with 33 plants (0.15%).

- Of the padded feeders' 107 `undetermined`, 77 were shortfalls unpadded. As in run 1, the last real unit is lost and a padded plant runs on, so it is another problem. Without them the share is 0.59%.
- Of the grafts' 22, 15 are in network 1005200027, and the oracle solves those. That was not traced.
- `undetermined` is 0.10% on `strained-62k` and 0 on `stitched-62k`, over three snapshots.
- **201 plants were not run again** for lack of CPU time. The trial had 1.44% `undetermined`, and the doubts that cause most of that still stand among so many.
- **Of the 268 padded kept cases, 257 ended in the time that was left.** All but the first of these finds are open. The first two are the same on `c495293e`.

| Padded kept case | Find |
|---|---|
| 823756, `generator-13` | **`connected` in 13 exchanges, though the curve turns at 0.353** [Cured since](../../bugs/hard-outages/a-spared-plant-touches-its-limit.md) |
| 36870, `branch-13` | The right state, but not `connected`. Not traced |
| 9915666, 144100, 500336 and 705692 | Some outages are `undetermined` that the oracle solves. Four of the first are solved when run alone, at up to 22 MB each, so I take the cause for the snapshot's budget |

## Run 10, of the release

It was of `e69ac0e6`, whose solver is the release's. After a second reading, a round of trials in which no plant settled no longer lifts a doubt. No case is known that needed that, so it has no test.

| Sort | Cases | Faults | `undetermined` |
|---|--:|--:|--:|
| Small | 687,899 | 0 | 0.18% |
| Narrow ranges | 8,635 | 0 | 0.24% |
| Feeders | 20,365 | 0 | 0.67% |
| Named | 173,868 | 0 | 2.69% |
| Small, padded | 35,932 | 0 | 0.22% |
| Narrow, padded | 2,016 | 0 | 0.45% |
| Feeders, padded | 5,095 | 0 | **2.16%** |
| 33 working plants | 8,948 | 0 | 0.13% |
| 201 working plants | 2,497 | 0 | **1.80%** |
| 40 members | 33,869 | 0 | 0.08% |
| Grafts on five hosts | 4,782 | 1 | 0.46% |

The padded kept cases were stopped with 17 still running and some not begun. Four of them leave 23 solvable outages `undetermined`, and 36870 lacks `connected` as is known.

**The fault is open.** In graft 1010240001 on `case2383wp`, `generator-253` is 1.1e-4 pu from the curve's end, with a bus at 0.551 pu. It is within 1e-6 pu if it is solved alone, without the lanes, or by `c495293e`.
Bisecting leads to `cd5fcb0b`, which changes the order of sums in narrow products. That code reads right, so rounding probably picks between two paths, one of which ends too early. That is a guess. Taking the commit out
would hide the case and cure nothing. A test that expects the failure would hang on the width of the processor's vectors, so there is none.

The second reader also named claims that nothing checks, with no failing case: a plant counts as firm if it moves under half its range, however near its limit (`6240fc0e`); a lost unit is weighed without its share of the slack (`1b29844a`);
a trial that seems to lack nothing is passed over, yet the search counts as thorough (`bd8a14ae`); and a span allows an unseen draw of 0.05 pu.
