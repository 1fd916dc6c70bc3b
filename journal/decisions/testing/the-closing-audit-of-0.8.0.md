# The closing audit of 0.8.0

> Does the oracle fault any verdict of the mended solver, on networks that it was not tuned to?

## The ranges

Each row was committed before its run began. After a cure, the next run takes a new row.

| Run | 30,000 small | 3,000 `--narrow-ranges` | 3,000 `--feeders` |
|---|--:|--:|--:|
| 1 | 911,000,000 | 921,000,000 | 110,000 |
| 2 | 912,000,000 | 922,000,000 | 120,000 |
| 3 | 913,000,000 | 923,000,000 | 130,000 |
| 4 | 914,000,000 | 924,000,000 | 140,000 |
| 5 | 915,000,000 | 925,000,000 | 150,000 |
| 6 | 916,000,000 | 926,000,000 | 160,000 |
| 7 | 917,000,000 | 927,000,000 | 170,000 |

Run 6 also has 3,000 `--named` models from 945,000,000, and run 7 from 947,000,000.

## What was run

**The target was missed.** No run was free of faults.

| Run | Small | Narrow | Feeders | Faults |
|---|--:|--:|--:|---|
| 1 | 250 | 3,000 | 3,000 | 110775, 111006 and 112911, all cured |
| 2 | 6,500 | 3,000 | 3,000 | 912001016, which was not connected, and is cured |
| 3 | 1,000 | 3,000 | 3,000 | 131528, cured. [131670](../../bugs/hard-outages/margin-of-a-lost-source-is-too-small.md) was cured later |
| 4 | 10,000 | 3,000 | 3,000 | [914002354](../../bugs/hard-outages/fast-path-takes-another-legal-state.md), cured later |
| 5 | 30,000 | 3,000 | 3,000 | 915019251, cured. [Three right states](../../bugs/hard-outages/unbroken-curve-is-not-connected.md) lacked the mark `connected`, cured later |
| 6 | 30,000 | 3,000 | 3,000 | [916004707](../../bugs/hard-outages/rounding-feigns-a-collapse-on-a-steep-curve.md), a `collapse` that is a `shortfall`. [916017120](../../bugs/hard-outages/moved-setpoint-hides-a-turn.md) and [916025741](../../bugs/hard-outages/short-links-creep-past-a-turn.md), `connected` past a turn. Those three are cured. [916009216 and 926002389](../../bugs/hard-outages/unbroken-curve-is-not-connected.md) lack the mark `connected` |
| 7 | 30,000 | 3,000 | 3,000 | [917006112](../../bugs/hard-outages/collapse-is-called-a-shortfall.md), a `shortfall` that is a `collapse`. [917015891 and 171461](../../bugs/hard-outages/connected-state-is-not-the-curves-end.md), wrongly `connected`. 917003618, 917011599, 917021840 and 917026059 lack the mark `connected`. All are open |

Run 7 was of `33032823`, after the last change to the solver. Both solvers solved 2,058,030 of its outages.
In its 3,000 named models, 350,295 cases were solved by both, and [seven models were faulted](../../bugs/hard-outages/named-model-differs-from-the-audit.md).
It counted 13,948 cases as `undetermined`, of which one area solves 197.

Of its named models, run 6 audited 1,000, and faulted 945000326 and 945000826.

The cures of run 6 changed no reason, and no count of states that are not `connected`, among the first 3,000 of its small networks, its 3,000 narrow ones and 1,500 of its feeders.

## Against 0.7.0

These counts are from builds before the last cures: 6,107 feeders from 33,000 and 130,000, and about 3,000 small networks from 900,000,000. Version 0.7.0 solved 305,103 of their outages.

| Change | Count | Why |
|---|--:|---|
| A solved base case is refused | 0 | |
| Solved to `undetermined` | 5 | All are twin feeders that lose a line each. The oracle puts three old states on the lower branch, and doubts the other two |
| `collapse` to `undetermined` | 1 | Twins again, on whose curve the oracle stalls too |
| `shortfall` to `undetermined` | 1 | 900000706, `generator-20`. Not traced |
| `collapse` or `undetermined` to solved | 8 | |

## Cost

These are single runs of the first snapshot, on a crowded machine. The counts of collapses and of undetermined outages did not change. Most of the rise is taken to be the flat start before a collapse.

| Collapses of | CPU s before | After | Exchanges before | After |
|---|--:|--:|--:|--:|
| `strained-62k`, 36 | 11.2 | 16.7 | 98 | 98 |
| `europe-13k`, 5 | 6.5 | 8.3 | 63 | 97 |
