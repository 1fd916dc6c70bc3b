# Cost of the cures of 0.9.0

> What did guards at any size cost a whole federation?

An ordinary snapshot takes about a tenth longer, and the median of a strained one about a fifth. The slow snapshots of
`strained-62k` are about as slow as before, and all were published at the default deadline.

`fc607054` (0.8.0) and `be1b6961` ran alternately on a virtual machine with 32 AMD EPYC cores, with the command of
[performance](../../../docs/performance.md#on-one-machine) and seeds 1 to 3. In every run the last snapshot's base case and three outages
passed the check. No run was discarded. The host was disturbed: the runs' cores waited for it for 21, 5 and 26 s with 0.8.0, and
for 5, 23 and 21 s with the cures. The later cures of links, blame and pockets are not in these figures.

| Study | Commit | Median, s | Slowest, s | CPU-s | MB between centers |
|---|---|---|---|---|---|
| `stitched-62k`, 10 snapshots | `fc607054` | 1.36, 1.19, 1.23 | 1.46, 1.28, 1.38 | 28, 26, 26 | 27, 27, 27 |
| | `be1b6961` | 1.63, 1.34, 1.28 | 1.77, 1.44, 1.44 | 35, 29, 27 | 27, 28, 27 |
| `strained-62k`, 4 | `fc607054` | 3.8, 3.3, 3.2 | 22.9, 3.5, 17.2 | 196, 72, 148 | 81, 33, 74 |
| | `be1b6961` | 4.8, 4.0, 3.8 | 17.5, 4.4, 18.0 | 186, 89, 159 | 92, 43, 82 |
| `europe-13k`, 2 | `fc607054` | 4.9, 3.8, 4.4 | 5.0, 3.9, 4.5 | 51, 39, 45 | 87, 84, 83 |
| | `be1b6961` | 4.0, 4.3, 4.2 | 4.0, 4.6, 4.3 | 43, 45, 44 | 103, 104, 102 |

The most outages without a solution were the same for both commits in every run. `faults-65k` was not timed on a federation.
[In one process](../fast-path/guards-at-any-size.md) its batches cost a tenth to two fifths more, which matters, since it already
took 22 s of its 30.
