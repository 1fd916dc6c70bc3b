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
