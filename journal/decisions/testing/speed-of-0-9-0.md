# The speed of 0.9.0

> The release beside 0.8.0 and the first version, on the known studies and on five that nothing was tuned to. It is 1.2 to 6 times as fast as 0.8.0, and misses most of what was asked.

Each pair ran alternately, three times, on 32 cores that ran nothing else. [Performance](../../../docs/performance.md#on-one-machine) has the commands and each run's slowest snapshot.

## The known studies: `2a24da06`

| Study | Ratio of the median runs' slowest | Asked | Of their CPU-s | Asked | At `23b0df18` |
|---|--:|--:|--:|--:|--:|
| `stitched-62k`, 20 snapshots where 100 were asked | 0.72 | 0.6 | 0.66 | 0.6 | 0.74 |
| `strained-62k`, 12 | 0.17 | 0.15 | 0.20 | | 0.18 |
| Its median snapshot | 0.59 | 0.6 | | | 0.58 |
| `faults-65k` | 0.52 | 0.3 | 0.54 | 0.35 | 0.54 |
| `members-120` | 0.27 | 0.25 | 0.21 | | 0.255 |
| `continent-250k` | 0.65 | 0.4 | 0.57 | 0.4 | 0.71 at `3f79856e` |
| `stitched-62k`, all outages | 0.64 | 0.4 | 0.65 | 0.4 | 0.68 at `3f79856e` |
| `europe-13k` | 0.83 | | 1.0 | | 0.89 at `3f79856e` |

The first pair of runs of the last three was disturbed by the host.

So the last day's changes gained nothing in the first four that these runs can tell from noise. A larger cache of factors had taken a sixth off the slow strained snapshot on four cores. On 32 it has 74 CPU-s, for 73.
What they did gain is in the tail of other studies: [two outages of `areas-70k`](../hard-outages/the-busiest-centers.md), and [a refusal](../hard-outages/what-a-cluster-repeats.md).

The commits after `2a24da06` cure bugs, and were not timed.

## Five fresh strained studies: `c495293e`

Their seeds, 770101 to 770105, were named here before they were drawn for this run. Each cell is the slower of two snapshots after the first, in seconds, for the three seeds of the drift.

| Study | `c495293e` | `fc607054` |
|---|---|---|
| 770101 | 3.0, 2.6, 7.1 | 5.8, 6.9, 10.8 |
| 770102 | 7.6, 2.6, 3.1 | 12.7, 11.9, 10.2 |
| 770103 | 7.3, 13.5, 5.6† | 11.4, 11.5, 7.1† |
| 770104 | 9.5†, 21.3, 9.6 | 35.0†, 44.7, 36.0 |
| 770105 | 5.3, 8.5, 10.3 | 33.0, 35.9, 31.3 |

The slowest of all is 0.28 of 0.8.0's in the median, and 0.48 at worst, where 0.25 was asked. In one run 770103 was slower than before. The cores were about 80% busy, nearly all with hard outages.

† One of the two snapshots was refused, by both programs. I took it that the drift had passed the nose, and did not check. The refusals took 9.5 and 5.6 s, where 0.8.0 took about half that.
Nobody had timed a refusal of this kind, since the work on refusals had used wild readings. A later change halved its exchanges.

770101 to 770103 were profiled afterwards, so a later run needs other seeds. Those are 770201 to 770205, named here before they were drawn.

## The first version: `b7fc70d0`

It takes 0.54 of `92a125ca`'s time on `stitched-62k`, and 0.43 on a fresh ordinary study, with 0.39 and 0.29 of the CPU and half the bytes. One run's first snapshot of `stitched-62k` took 2.7 s, for 1.0 in the others.
The first version refused a strained study as `late` when that was [last tried](speed-on-fresh-studies.md).
