# Cost of the cures of 0.8.0

> How much speed did the fixes of 0.8.0 cost, taken together?

An ordinary snapshot takes about a quarter longer, and a fifth more CPU time. The fixes stay, since a right answer comes first.

`1193265a` (0.7.0) and `37cbd56d` ran alternately, three times each, on an otherwise idle virtual machine with 32 Zen 3 cores.
[Performance](../../../docs/performance.md#on-one-machine) has the command. A wrapper printed each snapshot's latency and
count of `undetermined`, and left out the phases that follow the check. Every snapshot was published. In all twelve runs,
the last one's base case and three outages passed the check. No run was discarded.

The median, the slowest and the CPU time leave out the first snapshot. The median is the lower of the two middle values,
and CPU time is the mean for a snapshot, over all replicas.

## `stitched-62k`

| Seed | Commit | First, s | The next ten, s | Median | Slowest | CPU-s |
|--:|---|--:|---|--:|--:|--:|
| 1 | `1193265a` | 2.01 | 1.05, 0.96, 0.99, 0.92, 1.04, 1.04, 1.05, 0.98, 0.97, 0.95 | 0.98 | 1.05 | 20.0 |
| 1 | `37cbd56d` | 1.43 | 1.42, 1.18, 1.18, 1.13, 1.25, 1.31, 1.29, 1.22, 1.28, 1.20 | 1.22 | 1.42 | 24.4 |
| 2 | `1193265a` | 1.10 | 0.96, 0.96, 0.97, 0.99, 0.91, 0.94, 0.95, 0.95, 0.99, 1.01 | 0.96 | 1.01 | 20.1 |
| 2 | `37cbd56d` | 1.49 | 1.61, 1.33, 1.29, 1.26, 1.22, 1.20, 1.20, 1.25, 1.22, 1.30 | 1.25 | 1.61 | 25.9 |
| 3 | `1193265a` | 1.01 | 0.86, 0.86, 0.87, 0.89, 0.96, 1.02, 0.90, 0.91, 0.95, 0.93 | 0.90 | 1.02 | 19.7 |
| 3 | `37cbd56d` | 1.23 | 1.22, 1.08, 1.06, 1.13, 1.24, 1.21, 1.14, 1.19, 1.14, 1.23 | 1.14 | 1.24 | 22.4 |

No outage was `undetermined`, and in each run at most two had no solution. The two commits' ranges do not overlap in any of
the last three columns, so the cost is more than noise.

## `strained-62k`

| Seed | Commit | First, s | The next four, s | Median | Slowest | CPU-s | Most without a solution |
|--:|---|--:|---|--:|--:|--:|--:|
| 1 | `1193265a` | 3.70 | 2.63, 2.20, 12.00, 14.24 | 2.63 | 14.24 | 173.4 | 45 |
| 1 | `37cbd56d` | 2.93 | 2.72, 2.77, 3.17, 16.31 | 2.77 | 16.31 | 144.6 | 45 |
| 2 | `1193265a` | 2.12 | 2.21, 2.44, 2.45, 2.50 | 2.44 | 2.50 | 52.8 | 45 |
| 2 | `37cbd56d` | 2.70 | 2.62, 2.50, 2.54, 2.66 | 2.54 | 2.66 | 58.4 | 45 |
| 3 | `1193265a` | 2.35 | 1.99, 2.30, 2.25, 13.36 | 2.25 | 13.36 | 108.8 | 43 |
| 3 | `37cbd56d` | 2.70 | 2.67, 2.68, 3.05, 16.56 | 2.68 | 16.56 | 140.6 | 43 |

In every run, the five snapshots had 3, 3, 3, 4 and 4 `undetermined` outages. With the same seed, the median rose by 4 to 19%
and the slowest by 6 to 24%. Three of 0.7.0's twelve snapshots took 12 s or more. One of those now takes 3.2 s, and the other
two take longer than before. So [the slowness that 0.7.0 brought](speed-on-fresh-studies.md#what-the-fresh-studies-found) is not cured.

## Not measured

- Which fix costs what. Nothing was bisected or profiled.
- Fresh studies, the larger ones, a wide area, importing, and 0.6.0. Both studies here were used in tuning.
- Commits after `37cbd56d`.
