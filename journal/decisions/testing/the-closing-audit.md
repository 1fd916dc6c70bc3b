# The closing audit of 0.7.0

> Does the oracle fault any verdict on networks that no version of the solver was tuned to?

[The first closing run](an-oracle-from-limit-to-limit.md#the-closing-run) was stopped half way, and the solver has changed much since.

## The ranges

Each row was committed before its run began. After a cure, the next run takes a new row.

| Run | 30,000 small | 3,000 `--narrow-ranges` | 200 `--more-buses 250` | 2,000 `--idle-buses 8000` | 5,000 base cases, `--other-cuts 3` |
|---|--:|--:|--:|--:|--:|
| 1 | 712,000,000 | 723,000,000 | 732,000,000 | 742,000,000 | 752,000,000 |
| 2 | 713,000,000 | 724,000,000 | 733,000,000 | 743,000,000 | 753,000,000 |
| 3 | 714,000,000 | 725,000,000 | 734,000,000 | 744,000,000 | 754,000,000 |

Each run also has the known seeds, the kept cases, `case300` at 1.03 times its load, and the hard outages of `west-10k`, `europe-13k` and `strained-62k`.

## What was run

**The target of no fault was missed.** No curve of the oracle stalled.

| Run | Solver | Small | Narrow | More buses | Idle buses | Other cuts | Solved states | Collapses | Faults in the first four kinds |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `40b5281` without `81bf688` | 30,000 | 3,000 | 200 | 2,000 | 5,000 | 2,259,306 | 7,773 | 15 |
| 2, stopped for lack of time | `d358bc1`, which `32a578b` shares | 18,250 | 2,000 | 126 | 1,230 | 4,000 | 1,378,860 | 4,452 | 11 |

Neither had a fault in `case300`, `west-10k` or `europe-13k`. Both faulted the known seed 421132588, which is `unbroken-curve-is-not-connected`. Only run 2 had `strained-62k`, with no fault in its 55 hard outages. Run 3 was never made.

| Fault | Cases | State |
|---|---|---|
| An unconnected state on the lower branch | 732000023 `generator-155` | Cured in `d358bc1` |
| A collapse on a curve with no turn; a shortfall with headroom | 712016748 `branch-58`; 712010772 `generator-15` | Cured in `c981926` |
| Not connected, where a plant's setpoint moves past that of one behind a link of no impedance | 712002732, 712026551, 712027560, 712028046, 712028058, 712028512, 742001599 | Cured in `4e1b8f0` |
| A shortfall where the only unit cannot move | 712004156 `busbar-82`, 712028769 `busbar-101` | The oracle was wrong, and is mended |
| Connected over a turn, in an island with no impedance | 712008397, 712023486, 713003396, 743000404 | By inspection the curve is vertical, and turns only through the oracle's substitute reactance. The oracle was left as strict |
| Sound roots turned down by the cure in `d358bc1` | 713009205 `generator-1`; two outages each of the kept cases 7820560 and 5214000 | See [two noses](../../bugs/hard-outages/two-noses-change-no-sign.md) |
| A solvable base case is refused with 8,000 idle buses, which 0.6.0 solved | 742001801, 743000171, 743000366 | Open in `d358bc1` |
| Connected on the fast path, over a turn at 0.876 | 724001337 `branch-1` | Open: `connected-past-a-small-turn` |
| A collapse at 0.324, where the headroom ends | 713015038 `busbar-101` | Open: `collapse-where-the-headroom-ends` |
| Connected on the lower branch; a shortfall though the curve ends | 713017712 `branch-24`; `branch-36` | Open, with no cause known: `verdicts-that-the-oracle-disputes` |
| Not connected, though the curve is unbroken | 713012440 `branch-42`, 713014116 `busbar-29` | Open: `unbroken-curve-is-not-connected`, by their symptom |
| The cut chooses between `diverged` and `shortfall` | 753000252, 753001381 | Open: `borders-choose-between-two-reasons` |

A family of 3,000 meshes with three to seven plants in up to six areas, and a feeder near its nose, tried the cure of the dips. None had a nose that was passed.
One had a neighbour's bus 3.1e-4 pu from its root, which `48506af` cured. In one more the oracle faults a collapse at a true but narrow turn, beyond which the curve ends at 1.68 pu.

## Against 0.6.0

`7dbb7d4` was given only the printing of its verdicts, and the networks of run 2.

| Now `undetermined` | Count | Share | Allowed |
|---|--:|--:|--:|
| Of its solved outages | 2 of 1,332,961 | 0.0002% | 0.01% |
| Of its collapses | 6 of 4,463 | 0.13% | 3% |

That leaves out 400 solved outages, or 0.03%, of five networks whose base case or model is now refused. In `europe-13k` only `branch-7839` became `undetermined`, in `strained-62k` only `branch-40232`, `-40233` and `-44430`, and in `west-10k` none.
The known seed 422000724 with 250 more buses loses 36 solutions. The eight that were tried are solved in a short list, so the snapshot's budget is the likely cause.

## Taking away the conditions of the check

Of the 48 planted bugs in the solver, five survived. Mostly a newer guard caught the same network, so a test can stop guarding its condition with no edit to either.
Such conditions now have a proposal made for them, and 16 bugs were added. After `d358bc1` it happened again: four survived, and two no longer compiled, which `test_bugs_apply.py` cannot see.

Three conditions are still guarded by no test: `widest_detour` in `span.cpp`, and in `link.cpp` the rule for a step back that `stops_short`, and the shallow `dip_pu`.
Without either of the last two, 2,100 networks with dips showed no new fault.

## PowSyBl's three misses

After `L-6205-6223-1` in Texas, its security analysis leaves `B3106-G1` at QMIN while `B3105-G1`, which shares its voltage, rises alone by 0.108 MVAr. That breach of 0.081 MVAr passes the reference's
filter of 0.1. With PowSyBl's own load flow of that outage in its place, 153 of 153 agree.
