# The speed of 0.10.0

> Where real centers wait, how far that is from the limit, and what fewer round trips gained beside 0.9.0.

## Before: 0.9.0 on separate machines

Each replica had its own machine of 4 or 8 cores, 40 ms and 100 Mbit/s from the other centers; in `members-120` a center's replicas shared one.
This is the slowest calm snapshot at `81aec8c3`. Times are when half, nine tenths and all of the replicas had ended the phase, in seconds.
Shares are of computing, messages, idling and the disk, in percent.

| Phase | `strained-62k` | Shares | `faults-65k` | Shares | `members-120` | Shares |
|---|---|---|---|---|---|---|
| Opened | .03/.06/.15 | 2/2/95/5 | .05/.10/.14 | 2/2/97/3 | .18/.28/.34 | 4/10/86/10 |
| Base | 2.0/2.0/2.0 | 0/1/99/0 | 7.3/7.3/7.3 | 0/1/99/0 | 1.5/1.5/1.6 | 1/4/95/1 |
| Equivalents | 2.1/2.1/2.1 | 6/3/91/0 | 7.4/7.5/7.5 | 13/2/85/0 | 1.9/2.1/4.2 | 8/7/85/0 |
| Outages | 3.2/3.3/3.5 | 12/2/86/0 | 12.5/12.9/13.0 | 15/2/83/0 | 7.3/7.8/8.8 | 5/5/90/0 |
| Manifests | 3.6/3.6/3.6 | 3/1/96/0 | 13.2/13.3/13.3 | 3/1/96/0 | 9.1/9.3/9.8 | 3/5/93/1 |
| Sealed | 3.6/3.6/3.6 | 2/2/95/3 | 13.3/13.5/13.8 | 4/2/94/1 | 9.2/9.4/9.9 | 3/5/92/2 |
| Decided | 3.7/3.7/3.7 | 1/2/97/2 | 13.9/13.9/13.9 | 1/1/98/1 | 10.1/10.1/10.2 | 3/5/92/2 |
| CPU-s | 43 | | 213 | | 148 | |
| The busiest machine's work over its cores, s | 1.2 | | 4.0 | | 2.3 | |

The replica that ended the outages last used at most 0.2 cores in the tail, so it waited for exchanges. The cores mostly wait, which calls for a change in how centers coordinate.

## The questions for separate machines

These were written before any machine was borrowed. One machine cannot give 42 replicas 200 cores and real links.

| Question | Least that answers it |
|---|---|
| Did the cures since 0.9.0 change that table, and what do the outages wait for while five sixths of the cores idle? | 42 machines and a client, once |
| After the changes, what are the ratios of `faults-65k` and `strained-62k`, and which phase is now the longest? | The same, with both programs in turn, three times |
| Does `areas-70k` publish ten of ten at the default deadline? | 52 machines and a client |

## The fresh studies

Seeds 27011001 to 27011010 of `bench.strained --buses 62000 62000` are named here before any change, and nothing is tuned on them.
Tuning uses 990301 to 990308 and 770101 to 770105.

## What the cures before the speed work cost

`f248d520` and 0.9.0 ran alternately on 32 quiet cores, three times. Each figure is a run's slowest snapshot after the first, in seconds. The host took cores away in the last run of `f248d520`.

| Study | `f248d520` | 0.9.0 | CPU-s | 0.9.0 |
|---|---|---|---|---|
| `stitched-62k` | 1.08, 1.01, 0.95 | 1.01, 0.94, 0.92 | 19, 18, 17 | 18, 17, 18 |
| `strained-62k` | 3.1, 3.1, 3.4 | 3.7, 3.1, 2.9 | 55, 55, 58 | 56, 57, 54 |
| `faults-65k` | 13.5, 13.8, 14.0 | 13.7, 12.3, 12.3 | 362, 356, 364 | 356, 339, 323 |
| `members-120` | 5.9, 5.7, 10.5 | 5.9, 5.6, 5.5 | 120, 118, 165 | 121, 120, 124 |

So they may have cost `faults-65k` a twentieth to a tenth. On 42 machines, one run of each gave 13.0 and 13.2 s for it, and 3.3 and 3.4 s for `strained-62k`.
The solver's cures and the speed changes then landed side by side, so no ratio parts them. [The descent](second-reading-of-the-effort-of-collapses.md) adds a sixth to the exchanges of collapses.

## After: `7b7675b7` on separate machines

[Performance](../../../docs/performance.md#across-a-wide-area) has each run. Later commits cure wrong answers, and were not timed.

| Study | Ratio of the median runs' slowest | Asked | Slowest, s | Goal | Limit | Times the limit |
|---|--:|--:|--:|--:|--:|--:|
| `faults-65k` | 0.47 | 0.7 | 6.0 | 5 | 2.7 | 2.2 |
| `strained-62k` | 0.75, **missed** | 0.7 | 2.6 | 2 | 0.9 | 2.9 |
| `areas-70k`, one run | 0.84, with ten of ten published | Ten of ten | 24.7 | 15 | 10 | 2.5 |
| Ten fresh studies | 0.94, and one late, **missed** | 0.6, and none late | 28.6 | 6 | 2 | 14 |

**The limits** are estimates. A snapshot needs four round trips of the protocol, three of the base case, one for a batch and three for a hard outage, which is 0.5 s, and [0.22 s of work in a row](where-the-time-goes.md#the-limit).
To that comes the busiest center's least work. For `faults-65k` the whole list's floor is 94 CPU-s on these processors, and that center has half of it, on 24 cores: 2.0 s. For `strained-62k` it is 0.2 s.
`areas-70k` is bound by the 120 MB of its busiest link. A fresh study gets 2 s, for a hundred collapses of 0.1 s on eight cores.

This is the slowest snapshot of the first run, in the form of the first table.

| Phase | `strained-62k` | Shares | `faults-65k` | Shares |
|---|---|---|---|---|
| Opened | .02/.03/.04 | 4/3/93/3 | .02/.03/.04 | 3/3/94/4 |
| Base | .52/.53/.53 | 1/1/98/0 | .42/.43/.43 | 1/1/98/0 |
| Equivalents | .60/.63/.66 | 12/2/86/0 | .53/.56/.57 | 10/2/88/0 |
| Outages | 1.8/2.0/2.1 | 12/2/86/0 | 5.6/5.8/5.8 | 16/2/82/0 |
| Manifests | 2.1/2.1/2.1 | 1/1/98/0 | 5.9/5.9/5.9 | 2/1/96/0 |
| Sealed | 2.1/2.2/2.2 | 5/2/93/5 | 6.0/6.1/6.1 | 9/3/88/1 |
| Decided | 2.2/2.2/2.2 | 1/2/97/1 | 6.2/6.2/6.2 | 1/1/98/1 |
| CPU-s | 48 | | 206 | |
| The busiest machine's work over its cores, s | 0.9 | | 4.6 | |
| Last in the outages | Waited, on 0.1 cores | | More work: 30 CPU-s, for a median of 1.5 | |

The samples of `areas-70k` were too large to fetch, and I gave up its machines before I saw that. On average its base case ended at 1.2 s, its equivalents at 2.2, its outages at 21.9 and its seals at 22.9.
Nearly every replica was hurried in every snapshot, under both programs. At most 241 outages had no solution, and 270 under 0.9.0.

### The fresh studies

They were to run on one machine with delayed links. That would have taken 40 minutes of a quiet machine, so each center had one of 8 cores instead. Each figure is the slowest of three snapshots, in seconds.

| Seed | `7b7675b7` | 0.9.0 |
|---|---|---|
| 27011001 | 5.7, 4.3, 4.8 | 7.0, 3.8, 5.1 |
| 27011002 | 21.0, 14.4, 19.2 | 21.2, 11.0, 20.7 |
| 27011003 | 7.4, 8.8, 7.8 | 14.7, 14.8, 14.4 |
| 27011004 | 4.4, 5.7, 17.8 | 14.9, 16.2, 30.5 |
| 27011005 | 6.6, 4.5, 27.5 | 11.4, 6.1, 27.6 |
| 27011006 | 11.4, 9.7, 12.7 | 10.5, 9.6, 13.8 |
| 27011007 | 4.1, 4.8, 4.5 | 4.6, 5.7, 5.7 |
| 27011008 | 17.7, 30.3, 28.6 | 20.1, 30.3, 30.2 |
| 27011009 | 19.9, 11.4, 5.2 | 25.9, 10.4, 8.3 |
| 27011010 | 6.3, 5.4, 3.4 | 6.1, 5.6, 3.3 |

The geometric mean of the 30 ratios is 0.80, and the median snapshot fell from 7.9 to 5.7 s. In each pair, the most outages without a solution were the same.
Three of 90 snapshots were refused: two `diverged` and one `late`. 0.9.0 refused one as `diverged` and three as `late`. No reference judged those refusals.

The tuning studies had promised far more, with chains of 450 exchanges cut to 24. That kind was in one study of eight, and the slowest fresh ones are of other kinds. These seeds are now used up.

## After: `679367d6` on one machine

[Performance](../../../docs/performance.md#on-one-machine) has each run. No run was disturbed. These are ratios of the medians to 0.9.0.

| Study | Slowest snapshot | CPU | Memory at rest | At the peak |
|---|--:|--:|--:|--:|
| `stitched-62k` | 1.02 | 1.03 | 0.91 | |
| `strained-62k` | 1.01 | 1.02 | 0.60 | 0.91 |
| `faults-65k` | 0.93 | 0.94 | 0.61 | 0.97 |
| `members-120` | 0.99 | 0.98 | 1.01 | |

No time differs by more than the runs do. So none is slower, and the goal of 0.7 is missed. Memory is under 0.7 at rest, but not at the peak.

## What stands in the way

| Study | Obstacle | Measurement |
|---|---|---|
| `faults-65k` | The largest center's work | 94 CPU-s on 24 cores, as in 0.9.0. Its machines use seven of eight cores from 2.5 s on |
| `strained-62k` | One outage's chain, after half a second of base case | The last replica waits on 0.1 cores |
| `areas-70k` | Two centers of four cores that every exchange asks | [Up to 2.4 s in their queues](../snapshots/what-the-outages-wait-for.md) |
| 27011002, 27011005, 27011009 | The work of hard outages at one center | 72 to 113 CPU-s on its 8 cores, and up to 400 hard outages |
| 27011008 | A base case that does not end: snapshot 6 | `late` in the base case, under both programs. Not traced |

Beginning last time's hard outages early costs CPU: a tenth to two thirds more hard outages are begun, and the light studies take about a tenth more. The busiest replica of `faults-65k` peaks at 2.0 GB, for 1.6.
