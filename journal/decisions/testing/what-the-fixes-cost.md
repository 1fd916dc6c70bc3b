# What the fixes cost

## 0.5.0

`3433e12` and `4e276ee` ran alternately, three times each, on 32 cores of an otherwise idle machine: `tieline split`, `up`, and
`replay --period 0 --count 5`. Each figure is the slowest publish latency after the first snapshot, in seconds.

| Study | `3433e12` | `4e276ee` | Most collapses | Most `undetermined` |
|---|---|---|--:|--:|
| `stitched-62k` | 1.05, 0.93, 1.16 | 1.26, 0.99, 1.16 | 2 | 0 |
| `strained-62k` | 1.84, 1.50, 2.02 | 2.95, 2.60, 2.72 | 39 | 1 |
| `west-10k` | 0.82, 0.74, 0.87 | 0.97, 0.93, 0.94 | 5 | 0 |
| `europe-13k` | 2.51, 2.06, 2.40 | 3.11, 3.20, 3.32 | 8 | 0 |
| The bad day `village` | 0.71, 0.63, 0.64 | 0.75, 0.76, 0.87 | 2 | 0 |
| `busbars` | 1.93, 1.86, 1.85 | 1.91, 2.25, 2.36 | 37 | 0 |
| `pocket` | 1.75, 1.55, 1.79 | 1.12, 1.33, 1.43 | 7 | 0 |

Every snapshot was published, with the same counts by both. The slowest first snapshot went from 2.50 to 3.53 s, and the CPU time of a
whole run rose by 16%. The fixes were not timed one by one, and the answers of these runs were not audited. The bad day `peak`,
`continent-250k` and wide-area links were not measured. The last two matter most: that study was at its deadline already, and
the fixes add exchanges.

## 0.6.0

The same method, with two snapshots. Each figure is the slower of the two, the cold start included, in seconds.

| Study | `3433e12` | `c33bdd3` |
|---|---|---|
| `continent-250k` | 25.4, 17.2, 17.1 | 26.2, 23.3, 23.6 |
| `stitched-62k` | 1.00, 0.87, 0.87 | 0.96, 0.96, 0.96 |
| `strained-62k` | 1.64, 1.50, 1.46 | 2.11, 1.85, 1.88 |

All were published, and CPU time rose by 28%. In the first pair of runs the host was busy. `continent-250k` has one outage fewer solved in each snapshot.
`europe-13k` took 3.0 to 3.3 s against 1.9 to 2.2 at `c2781f8`, which [searched too many collapses](../../bugs/hard-outages/every-collapse-seeks-a-root-beyond.md). The bad days `peak` and `busbars`
took up to 6.6 and 5.6 s there, against 1.1 and 1.7, and were not timed again. Wide-area links were not measured.

The same again, after the fixes that followed:

| Study | `3433e12` | `67e352c` |
|---|---|---|
| `continent-250k` | 21.6, 19.7, 20.9 | 29.0, 29.3, 27.0 |
| Its second snapshot | 12.7, 16.4, 18.3 | 26.5, 22.0, 21.5 |
| `stitched-62k` | 1.04, 1.12, 1.04 | 1.02, 0.98, 0.79 |
| `strained-62k` | 1.76, 1.90, 1.84 | 1.93, 1.63, 1.64 |
| `europe-13k` | 1.82, 2.27, 2.24 | 3.40, 3.66, 3.48 |

All were published, and CPU time rose by 40%. `continent-250k` again has one outage fewer solved. Its cold start is within a second of the default deadline, on one machine
that holds all 120 replicas. The bad days were not timed, since their files could not be made there. On a busy machine their slowest snapshots took 1.3 to 6.7 s.

And once more, after further fixes to roots and noses:

| Study | `3433e12` | `90cee8e` |
|---|---|---|
| `continent-250k` | 21.1, 18.0, 18.6 | 25.5, 25.1, 26.8 |
| Its second snapshot | 15.7, 14.9, 16.1 | 22.4, 21.3, 23.3 |
| `stitched-62k` | 0.91, 0.88, 0.94 | 0.90, 0.88, 1.04 |
| `strained-62k` | 1.57, 1.54, 1.49 | 1.96, 1.78, 1.99 |
| `europe-13k` | 2.06, 2.01, 1.98 | 3.17, 3.01, 3.32 |

All were published, `continent-250k` with one outage fewer solved, and CPU time is 32% above the release's. No fix made it faster: the release's own times fell too.
