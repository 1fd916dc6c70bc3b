# A base case of a million buses

> What fills the combiner's link among 8,000 ties, and what shows a root to be upper with a fifth of the bytes?

## The problem

`hundred` took 25 to 31 s on a machine for each center, 40 ms and 100 Mbit/s apart, and its base case 13 s of that. `solve_study --bill`
gives each exchange's bytes and CPU time. All the bytes go into one link.

| `hundred`, at `3f79856e` | MB | CPU-s at the combiner |
|---|--:|--:|
| The first Jacobians | 13.3 | 0.5 |
| Those that moved | 1.1 | 0.4 |
| Flows and slopes, as doubles, in five exchanges | 5.8 | 0.1 |
| Five blends, for the test of the branch | 39.1 | 2.5 |

A full link also looks like silence, so a second combiner began, and that doubled the cost.

## The brief test

The five signs find a t at which (1 − t) J₀ + t J is singular. That is a negative eigenvalue of J₀⁻¹J, which the search for reversed modes looks for anyway.
The weights between the ends matter only once some mode is reversed, to tell a pole from a nose. So each area first shows that it has no such mode, and sends only its two ends.
If the boundary system has none either, the root is upper. Anything else takes the whole test, one exchange later.

- Both ends travel as differences, from the Jacobian that the driver holds, and three bits more coarsely. Each row keeps its sums.
- No determinant backs the search up at the boundary, so it must be surer. Eight drawn columns cost what one does, since a pass waits for memory.
  Together they miss a mode with a chance of 3 in a billion, and need to fade only 2,000-fold: 3 to 5 passes, where one column took 4 to 18.

I ran both tests on every root of about 1,800 random networks, with the brief one switched on at any size.

| Networks | Both pass | Only the whole one passes | Both fail | Only the brief one passes |
|---|--:|--:|--:|--:|
| Plain, and overloaded | 4,574 | 28 | 48 | 0 |
| Narrow ranges | 3,799 | 24 | 2,129 | 0 |
| Feeders | 2,574 | 549 | 372 | 0 |

Those networks are full of series capacitors, and the second column would cost them a round trip. So it is used above 100 ties only, where it passed in every study.

## Each change's gain

MB into the combiner, in one snapshot. `quarter` is `hundred` with 25 areas.

| Change | `quarter` | `areas-70k` | `stitched-62k` |
|---|--:|--:|--:|
| The brief test: its exchange | 10.1 to 2.3 | 13.0 to 4.1 | 1.30 to 0.30 |
| … and the combiner's CPU time for it, ms | 410 to 135 | 650 to 190 | 33 to 8 |
| The unloaded end predicted by the loaded one's symmetric part | 2.2 to 1.8 | 3.7 to 3.2 | 0.25 to 0.22 |
| Couplings that have moved by under 1% count as they were | 1.8 to 1.5 | 3.2 to 2.7 | 0.22 to 0.20 |
| The first Jacobians as changes from the last snapshot's equivalents | 3.6 to 1.7 | 4.1 to 1.8 | |
| Later ones likewise | 0.51 to 0.41 | 3.5 to 1.6 | |
| Flows rounded as an outage's are: each later exchange | | 0.49 to 0.13 | |

The changes are exact, so no snapshot's answer depends on the last. The first snapshot after a start sends whole ones. Hard outages get both gains too.

## What lost

| Idea | Result |
|---|---|
| Reducing the blends by regions on their way | Counted. In a plane, a region of k areas has about √k times an area's outer ties, so the regions' matrices have as many entries in all as the areas' |
| Testing by products alone, one exchange for each | Not built: 4 to 18 round trips more in every study |
| Differences two bits coarser still | 2.3 MB become 1.7 in `quarter`, and 4.1 become 3.6 in `areas-70k`. A step would be as large as a row's median coupling |
| A difference's step from the newer matrix alone | A row that had become zero overflowed the code. The padded audit showed it |

## The boundary system in hard outages

The same bill for `areas-70k` has 916 CPU-s in 646 hard outages, 70% of them at the owners. The profile of the second busiest is flat.

| Part of its conductor | Share | Change |
|---|--:|---|
| Whether an area may be spared: a product with each reactive row | 15% | A row is read only if the sum of its sizes could pass the bound |
| Solves and products with one column, in scalar loops | 16% | Eight rows at once, in whole vectors |
| Passes over the fronts with 2 to 16 columns | About 30% | None. They wait for memory. Fronts in single precision would halve them, for a second copy |

The first two together took 24 of its hard outages from 22.3 CPU-s to 19.9, side by side on a busy machine, with the same exchanges. They were not timed apart.

## Outlines

The bill leaves out what the protocol repeats. Every replica offered its outline, which in `hundred` is 5.3 MB for 1.8 (counted). Where all copies would take
over a round trip of 100 Mbit/s, only a center's first fit replica now does. If that one has failed unnoticed, the combiner asks, as it always did for a missing one.

## On real machines

`hundred` ran on 100 machines before these changes: two snapshots were published, in 29.0 and 25.4 s. The base case ended at 12.5 s, with the machines 97% idle.
The gains above are bytes and CPU seconds in `solve_study`. What they take off those 12.5 s had not been measured when this was written.
