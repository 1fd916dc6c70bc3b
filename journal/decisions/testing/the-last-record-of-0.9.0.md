# The last record of 0.9.0

> With delegates, takeovers, an upgrade, acknowledgements and shared studies in it, does a record under faults fit the promises?

A model tester who wrote none of the code checked commit `2a24da06`. In 510,000 calls and 180 faults it found no lost confirmed data, no wrong answer, no wrong blame and no crash.
**Among 36 members, the promises of timeliness did not hold:** three snapshots were refused beside faults of minorities, and the estimates ended `late`.
The machine was never quiet. CI and sanitizers kept its 32 cores at a load of 85 to 160, and of 110 to 300 during those two runs.

## The record

The seeds were named in `5d1063f3`, and each ran once. Four centers solved 800 buses and 200 outages on four cores, with a deadline of 8 s.
The 36 members had 84 replicas, 2,160 buses, 360 outages, eight cores and 15 s. The load has bursts, rivals, absent centers and bad readings, so many snapshots must be refused.

| Seed | Scene | Faults | Calls | Published | Complaints |
|---|---|--:|--:|--:|---|
| 9101 | Lost routes among faults of any kind | 19 | 48,689 | 99 of 148 | Alarms raised again |
| 9102 | The same with two hubs | 26 | 58,110 | 200 of 266 | 3 late studies |
| 9103 | Three takeovers, and back each time | 20 | 46,716 | 89 of 129 | None |
| 9104 | From 0.8.0, with a rollback, and kills at the activation | 21 | 44,033 | 79 of 123 | A new caution |
| 9105 | Minorities on slow links | 15 | 40,923 | 114 of 142 | 13 late studies, a lone ID, 2 shares pending |
| 9106 | 36 members, six delegates, two hubs | 13 | 82,967 | 42 of 102 | 58 late studies, 306 estimates, a changed reason |
| 9107 | The same without hubs | 13 | 87,703 | 51 of 96 | 3 refusals, 68 late studies, 68 estimates |
| 9108 | The unchanged checker of 0.8.0 | 23 | 43,364 | 73 of 119 | None |
| 9109 | The same with two hubs | 30 | 57,071 | 203 of 280 | 2 lone IDs |

## The promises

| Promise | Result |
|---|---|
| P1: exactly the named inputs, and right answers | Held. Every second solution was tested: 478 base cases and 2,364 states after outages fit the equations, as did 1,807 studies |
| P2, P6: nothing confirmed is lost | Held. All 950 solutions read back alike without a minority of every center |
| P3: rising order, true ages, one stream of events | Held |
| P4: a refusal names just the absent center, within 4 s of the deadline | Held in the 79 that could be judged |
| P5: only boundary quantities leave | Seen only in answers. Shared studies gave no other center's buses or changes, and unshared ones were unknown elsewhere |
| No minority and no lost route gets a snapshot refused | Held among four centers, and among 36 with hubs. **Not in 9107** |
| Recovery needs no operator | Held |
| A takeover loses nothing, and two sites never both serve | Held from a dead, a paused and a cut site, in 16 to 21 s. None of 183 calls to the old machines succeeded, and all six ended |
| An upgrade goes on publishing, can roll back, and keeps old solutions | Held. The snapshot at the activation took 6.0 s |
| An absent center gets the others an estimate, which is marked | Held among four centers, but for lone IDs. **Not among 36 under load** |
| The live list has every violation. An alarm stays until it is acknowledged, and that is saved | Held, for 8,736 acknowledgements, each also found in every replica's handover |
| A shared study reads alike everywhere, and others can build on it | Held. 508 other centers' areas were among the studies tested |
| A study has one end. Alarms, history, tokens and the audit log fit the calls | Held |

## The complaints

**Three refusals (9107).** They ended `late` in the base case, while minorities were paused or cut. With no fault a snapshot then took up to 8.5 s of its 15, and
undecided ones filled 92 to 100% of the time. Lack of CPU is the likely cause, but **no run on a quiet machine shows that.** Two earlier runs on four cores had 14 and 11 such refusals.
In one of them, a lone replica that stalled for 3 s at the deadline was called `unreachable`. Its own clients got no answer either.

**Late studies and estimates.** Studies compute only between snapshots, and the manual now says that they can end `late` so. Among 36 members that took nearly all:
of the 374 estimates that the checker expected, none came, and only ten studies could be tested. With no other load and one replica each, all 35 had an estimate 5.2 s after a center died.
Among four centers, a control with no fault had 7 late studies of 93.

**Lone IDs.** A center that alone submits an ID gets no estimate. That is by design, and the manual now says so.

**Two shares were `pending`** at another center, 40 ms after the asker saw them done, while links were slow. The next reads gave right results. The manual now says "gets", not "has".

**A changed reason (9106).** A center that was cut off said `unreachable`, marked `provisional`, and the ledger then said `measurements_apart`. The guarantees allow it.

**Two were the checker's mistakes.** Its rules were mended, the same records were judged again, and both then had no complaint. Nobody else has read those two mends.

- In 9101 an operator acknowledged alarms of an estimate. The solution of that snapshot came after the cut, and raised them again. The rule took that for a lost acknowledgement 94 times.
- In 9104 a solution of 0.8.0 gained the caution `jump` after the activation. All else that it had was unchanged.

Early runs had corrected two more guesses. An estimate that ends late can raise an alarm under an older snapshot, and each center withholds its own doubts from a shared estimate.
For 29 new rules a fault was planted in a record, and each was caught. The two mended rules still catch theirs.

## Slow links, before and after

One seed of 13 kinds of far minority ran on `c495293e` and on a build with the cure. Refusals fell from 3 to 0, and the slowest snapshot from 6.1 to 3.6 s.
With hubs, and at 100 ms and 2 s, none was refused either. Late studies did not fall, from 43 to 49, and the tester first thought that the cure missed them.
But with no snapshots, a study takes 1.2 s at 0, 150 or 400 ms, and 1.9 s if it is ordered at the far replica. It is the queue.

## The scripts of known bugs

Of the 387 lighter scripts, 379 hold.

| Script | Result |
|---|---|
| `private-tie-limit-is-read-off` | Fails. Inherent, as the guarantees say |
| `borders-leave-a-settled-state-undetermined` | Fails. Real, and now among the known issues |
| `slow-replica-keeps-its-work` | **Failed** at a load of 261: two snapshots missed 4 s. Not traced. To seek a regression, it ran three times beside `c495293e`, and neither program had a refusal |
| `one-cut-link-stalls-every-exchange` | Gave up, as the machine was too slow with no fault. It holds on `c495293e` |
| `restart-gives-a-study-two-results`, `overloaded-tie-shown-as-unrated` | Outdated. They hold once they send a rank, and open the page System |
| `archive-on-a-share-is-never-synced`, `backup-to-a-full-share-passes` | Not run, for lack of an SFTP server |

Of the six heavy scripts, two hold, and three were not run for lack of time: restarts and surveys among 100 members, and the strained snapshot.
**`one-centers-stray-ids-get-live-snapshots-refused` failed.** Beside a thousand stray IDs, snapshots of 0.7 s grew to 9.5 s, and the sixth ended `late`, at a load of 119.
Side by side, `c495293e` then failed alike, and `2a24da06` passed with a snapshot of 10.5 s. So it is older than the last changes and at the edge on a busy machine. Its cause was not traced.

## The second reading of changed tests

| Change | Reading |
|---|---|
| `a0d0182f`, a plan's new violations | Only adds. It fails if they go unlisted, and if such a plan is `cured` |
| `364743f6`, the audit's floor of impedance and last state | The same for networks of usual size. A misreported floor and one 100 times too high are both faults. The last state is looser only at a share of exactly 0, which was read and not planted |
| Every limit state, with two permitted main parts | Looser only where the manual allows a choice. With every outage planted as `undetermined`, it finds 78 faults where the old form finds 79 |
| `0476a177`, the relay that delays packets | Read, not run. No limit, delay or seed changed. By its author's planting, the test of a common second site hardly fails any more, with either relay |

## Not checked

- Anything after `2a24da06`, which includes later cures in the solver and in catching up, and anything on a quiet machine.
- Delegates across a wide area, a takeover with `--accept-loss`, reliefs, an estimate's accuracy, and the kinds of fault that these seeds did not draw.
- What the record cannot see: what crosses between centers, missing syncs, full disks, retention, DC lines, named and imported models, the settled stage and amendments.

## A second run

This was meant to check the last cures, but their build had failed unnoticed, and the folder still had the program of `2a24da06`. So it is a second run of that.
All nine seeds ran, at a load of 45 to 130: 487,000 calls and 184 faults. The author of two of the last cures ran them and read the complaints, so this reading is not independent.
No answer was wrong, no center was wrongly blamed, and no snapshot was refused for a minority, also among 36 members. Eight scripts ran again and held: all six heavy ones, and the two that had failed or given up under load.

| Complaint | Reading |
|---|---|
| A shared study had other tie flows at two centers (9102) | **Real, and open.** Two attempts were handed round during pauses, and a center had changed its forecast between them. Each result names its forecasts. It is in the known issues |
| A shared study differed from its asker's (9102, 9105) | The two of 9102 were `pending` for a moment, as the manual allows. The four of 9105 that were printed also differ in their `state` |
| An acknowledgement was lost, in 7 reads (9104) | The alarm that was traced came from a late estimate of 161, was acknowledged, and ended. Solution 161 then raised a new one, as it should. The rule expects a count of raisings that a new alarm begins again. The handovers had every acknowledgement |
| A parted replica confirmed a write (9103) | It was the backup, 10 ms before the command of the takeover returned. The standbys had presumably begun to serve, under names that the record still took for cut off |
| 87 studies failed, and 244 estimates did not come (9102, 9105 to 9107) | Those that were printed were `late`. Snapshots left no rest. It is in the known issues |
| Lone IDs got no estimate (9104, 9105, 9109) | By design |

The checker's rules were not changed for these.

## On the release's code

Four of the seeds ran on `376a3d07`: 9101, 9103, 9104 and 9109, with 196,000 calls and 92 faults. The scenes with delegates and slow links did not. The author of two of the last cures ran and read them.
Nothing confirmed was lost, and no solution was wrong or refused for a minority. The checker complained of these:

- A shared estimate differed between two centers. A tie between its two absent centers carried 148 MW in one and was open in the other. Two attempts had probably used the equivalents of different solutions. That was not traced.
- A shared study had another `state` at one replica, during a cut.
- The backup answered as sure within 20 ms of a takeover's return, as in the second run.
- Three lone IDs got no estimate.
