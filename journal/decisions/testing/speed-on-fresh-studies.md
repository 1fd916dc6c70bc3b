# Speed on fresh studies

> How fast is 0.7.0 on studies that nothing was tuned to, beside 0.6.0, the first version and lightsim2grid?

The first version that did the main job is `92a125ca`. Three benchmarks ran on 32 Zen 3 cores, with new data in each snapshot.
[Performance](../../../docs/performance.md#on-one-machine) has the commands; these runs left out the phases that follow the check. No check of Tieline's answers failed. Every target for latency that was measured is missed.
Each cell is a run's slowest snapshot after the first, in seconds, and then its CPU-s. Runs marked † were stopped before their check.

## `3ae9b98` and the first version

The first version ran under its own benchmark and checker. Twelve outages were checked in a run.

| Study, snapshots | `92a125ca` | `3ae9b98` |
|---|---|---|
| Ordinary, 6 | 1.24/28, 1.25/27 | 0.68/11, 0.68/10 |
| `stitched-62k`, 6 | 1.56/41, 1.69/40 | 1.12/21, 0.96/20 |
| 760484, 4 | `late` in three runs | 10.2/142, 8.4/130 |
| 760485, 760487, 760488, 760489, 760490; 3 | | 3.8/81, 9.3/166, 2.7/66, 2.9/75, 1.9/39 |
| 760486, 3 | | Stopped in its check, after 70 s |

## `4e70ac70` and 0.6.0

Six outages were checked in a run.

| Study, snapshots | `7dbb7d4` | `4e70ac70` |
|---|---|---|
| All outages of `stitched-62k`, 4 | 15.3/308, 13.2/258, 12.9/262; none `undetermined` | 8.7/213, 7.8/201; 10 `undetermined`. The third was stopped |
| 760491, 3 | | 8.4/170 |
| 760486, 760492, 760493; 3 | | Each stopped after 90 s |
| `members-300` with one replica, 4 | | Stopped after 150 s |
| `faults-65k`, 1 | | 14.9 s. lightsim2grid took 38 times as long, or 28 if spread perfectly |

## `0a699b30` and 0.6.0

| Study, snapshots | `7dbb7d4` | `0a699b30` |
|---|---|---|
| Ordinary, 10 | 0.72/10, 0.61/11, 0.71/12 | 0.63/10, 0.76/11, 0.79/12 |
| `stitched-62k`, 10 | 1.08/18, 0.96/20, 1.07/23 | 0.97/19, 1.06/22, 1.05/20 |
| `strained-62k`, 4 | 1.9/37, 1.9/39, 2.2/45 | 14.3/176, 2.7/57, 14.1/109 |
| `europe-13k`, 4 | 3.3/29, 3.4/35, 3.6/37 | 3.1/33, 3.2/33, 3.4/35 |
| `faults-65k`, 2 | 18.1/353 | 15.3/403 |
| `continent-250k`, 1 and 2 | 25.5/666 | 22.3/607 |
| `members-120`, 2 | | 21.7† |
| 760486, 1 | 2.7†. Why that run overran 50 s is not known | 4.2/81, after a first of 29.2 |
| 760493, 1 | 4.5/84 | 21.6/462, after a first of 24.4 |
| 760488, 2; 760489, 1; 760490, 1 | | 10.7/198; 26.8†; 26.8† |

## What the fresh studies found

A change after `3ae9b98` made strained studies up to 14 times as slow, while `stitched-62k` hid it. Of the first 300 outages of 760486, the general path solved
none at `7dbb7d4`, one at `3ae9b98` and 46 near `d358bc1d`. It was not bisected. The suspect is `40b52813`, the cure for shallow dips.

## My wrong guesses

- I set each row's time limit from the tuned studies, so the slowest fresh ones were cut off and gave no figure.
- No race with lightsim2grid on 3,000 outages gave a figure. On 760484 none of its answers agreed with ours; those that I saw were in another state of the reactive limits, or broke their rules.
  Three other races were stopped by my limits of 100 to 150 s.
- That left no time for 100 snapshots to a figure, `areas-70k`, or idling and the halvings at 100 centers.

The roofline's 26 ns is the sum of [the floors](../fast-path/drafts-in-single-precision.md#the-roofline) for a sweep in single precision and its solves. The 13 CPU-s are one profiled snapshot, near `d358bc1d`.
