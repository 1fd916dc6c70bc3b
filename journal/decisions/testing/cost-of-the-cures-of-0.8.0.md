# Cost of the cures of 0.8.0

> How much speed did the fixes of 0.8.0 cost, taken together?

An ordinary snapshot takes a fifth to a quarter longer, and a hard one about a third. The fixes stay, since a right answer comes first.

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

## After the later fixes

The method was the same, without the wrapper, so `undetermined` was not counted. Each cell has seeds 1, 2 and 3. Every snapshot was published, and with
the same seed both commits had the same greatest count of outages without a solution. `faults-65k` and `members-120` were stopped before the check.

| Study | Commit | First, s | Median, s | Slowest, s | CPU-s |
|---|---|---|---|---|---|
| `stitched-62k` | `1193265a` | 1.90, 1.08, 1.09 | 1.01, 1.02, 0.94 | 1.17, 1.08, 1.04 | 21.1, 21.6, 20.6 |
| | `afe7f1cf` | 1.32, 1.31, 1.30 | 1.12, 1.20, 1.26 | 1.20, 1.23, 1.33 | 23.8, 25.2, 26.7 |
| `strained-62k` | `1193265a` | 4.1, 2.1, 2.5 | 2.4, 2.5, 2.5 | 14.4, 2.7, 13.9 | 183, 54, 116 |
| | `afe7f1cf` | 3.5, 3.4, 3.0 | 3.2, 3.3, 3.4 | 17.1, 3.4, 17.1 | 155, 74, 145 |
| `europe-13k` | `1193265a` | 6.0, 3.3, 3.1 | 3.6, 3.1, 3.0 | 3.8, 3.4, 3.1 | 38, 34, 33 |
| | `3b8e9f7c` | 3.8, 4.1, 4.2 | 3.9, 4.1, 4.0 | 4.2, 4.2, 4.2 | 42, 43, 43 |
| `faults-65k` | `1193265a` | 19.5, 17.4, 15.9 | 16.7, 17.5, 14.3 | 17.0, 17.9, 17.1 | 445, 462, 424 |
| | `3b8e9f7c` | 22.3, 24.9, 22.7 | 20.5, 21.8, 21.3 | 21.7, 22.8, 23.5 | 556, 593, 595 |
| `members-120` | `1193265a` | 26.3, 28.8, 19.1 | 18.6, 25.3, 19.3 | 22.4, 27.7, 21.2 | 570, 749, 580 |
| | `3b8e9f7c` | 25.6, 26.9, 20.3 | 22.8, 21.3, 19.2 | 23.2, 23.4, 19.2 | 606, 623, 544 |

`faults-65k` has lost the most of its margin to the deadline of 30 s. In `members-120` the ranges overlap.

The worst series was of `214a4cbe`, on a host on which 0.7.0 was slower too. The slowest snapshots of `stitched-62k` took 1.60, 1.43 and 1.32 s against
1.10, 1.27 and 1.20. Those of `strained-62k` took 20.2, 4.2 and 17.6 s against 18.4, 2.9 and 14.8.

## Not measured

- Which fix costs what. Nothing was bisected or profiled.
- Fresh studies, `continent-250k`, a wide area, importing, and 0.6.0. The studies here were used in tuning.
- Commits after `afe7f1cf`.
