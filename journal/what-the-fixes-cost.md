# What the fixes of 0.5.0 cost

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
