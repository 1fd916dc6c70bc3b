# Where `split --areas` cuts a network

> Which branches make bad ties?

## Problem

An area is solved with its X-nodes held at fixed voltages. A half tie with a negative or almost zero reactance then sets
two voltage sources against each other, and the area can fail where the whole network solves. METIS counts edges and
knows nothing of this.

## Options

1. Plain METIS on the bus graph.
2. Heavy edge weights on awkward branches. Not built: a weight makes a bad cut unlikely and never rules it out.
3. Merge the two buses of each awkward branch before METIS runs, unless the group would outgrow one area.

Awkward means: x < 0, or a branch that touches such a one (half of it can resonate with the capacitor); |z| < 0.0005 pu;
or |z| < 0.005 pu between two buses that hold voltage. The two thresholds are guesses, not tuned.

Options 1 and 3 with 14 areas, by the same code with the merging switched off and on:

| Case | 1: ties | 1: awkward (x < 0) | 3: ties | 3: awkward |
|---|---|---|---|---|
| case3120sp | 130 | 12 (0) | 135 | 0 |
| case6470rte | 201 | 21 (2) | 205 | 0 |
| case9241pegase | 187 | 2 (0) | 202 | 0 |
| case_ACTIVSg10k | 183 | 13 (3) | 180 | 0 |
| case_ACTIVSg70k | 561 | 25 (7) | 520 | 0 |

## Decision

Option 3. It removed every awkward tie, and moved the number of ties by between −7% and +8%. The 70,000-bus case is cut
and split in under 0.2 s. The effect on the solver's exchanges was not measured here. The solver must still handle such
ties, since real borders are not ours to choose.

## What it costs

- Balance is loose on small or tree-like networks, because areas must also be connected: case_ACTIVSg500 gives 18 to 60
  buses an area, and case1197 gives 19 to 162.
- METIS does not recover a network's natural borders. On the 62,427-bus study, which was joined from 14 unequal cases by
  480 ties, equal areas need 829 ties. Use BUS_AREA where it means something.
