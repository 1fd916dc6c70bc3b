# The promise check after faster detours and shorter promises

> After changes to detours, the ledger's repeats and promises, latecomers and blame, does a record under faults still fit the promises?

A model tester who wrote none of the code checked commit `23b0df18` against [the same promises](record-after-the-first-speed-work.md#the-promises).
It found no lost confirmed data, no wrong answer, no wrong blame and no crash. **One promise did not hold:** a minority on slow
links got a snapshot refused. That fault is older than these changes, and was [cured later](../snapshots/passing-over-a-distant-replica.md).

## The record

Four centers of 3, 5, 1 and 3 replicas solved 800 buses and 200 outages, with a deadline of 8 s. The seeds were named beforehand. Each ran once
for 300 s on four cores, while builds and a CI loaded the machine.

| Seed | Faults | Calls | Published | Studies | Complaints |
|---|--:|--:|--:|--:|---|
| 7101, 20 ms between all replicas | 21 | 44,011 | 88 of 130 | 419 | One snapshot and one study ended `late` |
| 7102, two hubs and no delay | 28 | 56,422 | 234 of 305 | 605 | None |

The load has bursts, absent centers and bad readings, so many snapshots must be refused. 16 refusals were judged for blame, and none named a
wrong center. All solutions were read back without a minority of every center, and every second one was tested against the equations:
161 base cases and 736 states after outages fit, and so did 719 studies.

The checker kept its rules. As last time, three centers never turn estimates on, and a refusal that is not `provisional` must equal the event.
Every third fault was staged until these six had struck: a lost route both ways, one way and beside crashes, a center's restart, its cut, and empty disks.
**Eight lost routes brought no complaint of `unreachable`,** where 33 studies had failed so before. The slowest snapshot under one took 4.0 s, and 0.9 s with hubs.

## A minority on slow links

In 7101, four replicas of three centers had 400 ms more to everybody for 11 s. A snapshot that all had submitted ran out of time at the stage `decision`.
The manual says that no fault of a minority gets a snapshot refused.

The first guess was the ledger's new repeats. To tell, that fault alone struck eight times, at this commit and at the program from before that day's changes, side by side:

| Program | Snapshots under the fault | Refused `late` | The others took, s | Studies `late` |
|---|--:|--:|---|--:|
| Before | 10 | 2 | 1.1 to 6.3 | 15 of 163 |
| `23b0df18` | 13 | 1 | 1.1 to 5.9 | 19 of 165 |

So the guess was wrong, and the counts are too small to show a gain. In the three refusals' timelines every phase is slow, and the base case alone takes 2.4 to 4.4 s, where a whole calm
snapshot takes at most 2.2 s. It looks as if a slow replica keeps its share of the work, so that each step waits for its round trip. That was not traced.
Work is moved from a replica that is silent or short of CPU; the cure to try is to pass over one that is much further away than its siblings, as a slow hub is.
Studies compute only between snapshots, which is the likely reason that they end late then. The one of 7101 waited through that fault.
Nine more with its deadline of 40 s were ordered within that minute and ended `late`. The checker excuses them, since a whole center failed before their ends were read.

## The second reading of two mended tests

| Test | Reading |
|---|---|
| `ASnapshotOutlastsTheLossOfAllDetailsOfADelegate` | It has the whole old fault, but allows one fresh attempt where the old test allowed none. The old bound was luck: four of eight seeds need one. The test beside it needs none on all eight, and keeps that bound. It fails when restoring is broken |
| `HavePlansThatDoWhatTheySay`, new violations | As strict as before, **but neither form was ever put to work.** None of 1,442 drawn plans has a new violation, so filing them all under the wrong stage passed. `ListAViolationThatEveryTrialBrings` now plants one, and fails on that fault. The product was right |

Later changes to tests, up to `23b0df18`, only add cases.

## Not checked

- Anything after `23b0df18`.
- Delegates, which four centers do not have, and centers whose replicas share one machine.
- Takeovers, upgrades, reliefs and shared studies, and the kinds of fault that these seeds did not draw.
- All that [the record cannot see](record-after-the-first-speed-work.md#not-checked).
