# The promise check after delegates and detours

> With delegates, one working replica, detours and estimates by default, does a record under faults still fit the promises?

A model tester who wrote none of the code checked commit `048437f1`, and `12d66bb1` where that is marked with a star. It found no
lost confirmed data, no wrong answer and no crash. It found studies that fail needlessly, and a slow recovery. All ran on four
cores of a machine that was busy with other tests, at a load of 8 to 172 on 32 cores.

## The promises

| Promise | Judged by |
|---|---|
| P1: one snapshot and one model version for each area, and ties within 0.001 pu | The equations, with exactly what was submitted |
| P2: a solution survives any minority, and reads identically | Reading all back with a minority of every center dead |
| P3: solutions in rising order, each with its age | Every read of `latest`, and the event streams |
| P4: a refusal names just the absent center, within 4 s of the deadline | The faults that were in force |
| P5: only boundary quantities leave a center | Only that each area's answer has its own buses |
| P6: no fault gives a wrong answer, and nothing confirmed is lost | Old, empty and damaged disks, and power cuts |
| No minority and no lost route gets a snapshot refused, and recovery needs no operator | Outcomes and health after each fault |
| A study has one end and outlasts a failed replica. An absent center gets an estimate by default | Studies' states at all replicas, and a central solver |
| Alarms, history, tokens and the audit log fit what was confirmed | The lists against the solutions and the calls |

## The record

Four centers of 3, 5, 1 and 3 replicas solved 800 buses and 200 outages, with a deadline of 8 s. The seeds were named beforehand, and each ran once.

| Seed | Faults | Calls | Published | Studies | Complaints |
|---|---|--:|--:|--:|---|
| 6101 | 18 of any kind | 37,539 | 75 of 105 | 349 | None |
| 6102 | 13, with each center on one machine | 29,560 | 105 of 137 | 271 | 5 studies failed |
| 6103 | 14 of whole centers or majorities | 28,766 | 35 of 76 | 233 | A study vanished, and an estimate failed |
| 6104 | 9 lost routes | 25,793 | 59 of 70 | 228 | 27 studies failed |
| 6105* | 13 of minorities, with two hubs | 22,834 | 105 of 140 | 204 | 19 studies failed, and an estimate was missing |

The load includes bursts, absent centers and bad readings, so many snapshots must be refused. 35 refusals were judged for blame, and
all were right. Every second or third solution was tested against the equations: 174 base cases and 1,019 states after outages fit, and so did 666 studies.

The checker kept its rules, and its clients already sent ranks. These were added:

- Three centers never turn estimates on, and must have them all the same.
- A refusal that is not `provisional` must have the event's reason and list.
- The route between two centers is lost: both ways, one way, or while minorities crash. Nothing may be refused for it.
- A center's replicas can share one address. Otherwise no center would have one working replica.

### The complaints

**A study gives up before the detour stands (6102, 6104, 6105).** No snapshot was refused for a lost route, though one waited 7.0 s of its 8.
But 33 studies failed as `unreachable`, and named the running center across the cut. A study gives up after 5 s, and a detour takes about six.
That has since been [cured](../network/going-round-a-lost-route.md). Estimates were also made without that center. Two more complaints of 6104 were not looked into.

**Studies ended `late` (6105).** 16 with a deadline of 40 s did, all ordered in the first minute, while only minorities and one route failed. Snapshots go first and came
without a rest, so it may be a lack of CPU. But 6101 and 6102 had none.
Five later runs of 70 s, four with hubs, had no late study. But on one core, studies queued for up to 56 s with hubs and 120 s without: they compute only between
snapshots, and were ordered faster than those gaps served them. So a lack of CPU explains it, and nothing points at hubs. That run itself was not traced.

**A study vanished (6103).** One replica was paused 0.4 s after the order, and the other two were then killed. The check of 0.9.0 had the same, and the manual allows it.

**Two estimates were missing.** In 6103 one center was paused and another had impossible readings. The estimate diverged at two centers, which is right. At the third it stayed
pending until a further center was cut off. In 6105 a center alone submitted an ID a billion too high, and got no estimate of the three others. Both are untraced.

Later, `tests/study/test_estimates_in_two_troubles.py` staged both, and neither showed. Beside a paused center and impossible readings, every study ended and the sound centers
had an estimate. By design a center that is alone with an ID gets none, unless it finds one of the others away just at the refusal, and then it does.
The checker asks for one whenever a missing center was down, which may be what 6105 met. The records were not kept, so that is a guess.

## Forty members

Forty members of three replicas solved 3,200 buses. The bytes that each sent showed the six delegates that the rule predicts. Faults struck after the last submission,
at a random part of the usual time. The delegates' first replicas were killed, paused, restarted or emptied, and so was one replica of every member. Whole delegates and members were killed, paused or restarted.

| Seed | Outages | Deadline, s | Struck in mid-snapshot | Published | Refused |
|---|--:|--:|--:|--:|---|
| 6201 | 400 | 15 | 14 | 22 | 5, each naming just the absent center |
| 6202, with three hubs | 1,200 | 15 | 22 | 29 | 5, likewise |
| 6203, whole centers restart | 1,200 | 15 | 3 | 3 | 5, see below |
| 6203*, again | 1,200 | 60 | 6 | 11 | None |
| 6204*, whole members restart | 1,200 | 60 | 3 | 7 | None |

Seeds 6203 and 6204 were added after the first two had passed. All 72 solutions were read back without every first replica. They, and 307 states after outages, passed `harness/checker.py`.
In 6201 and 6202 no fault of a minority got a snapshot refused, and all 80 members that were asked had an estimate of the refused one.

**A whole center's restart costs ten snapshots' time.** In the first run of 6203, a delegate restarted within a second, and the snapshot ended `late` with no center missing. Its `unfinished` named two sound members.
Two more were refused, naming just the restarted centers. Then the load rose to 149, and two with no fault ended `late`, one of them 4.8 s past the deadline.

The tester first took this for a stall. To tell, the seed ran again with a longer deadline and at normal priority, which does not make the first run a pass. All were then published.
But each of eight restarts that came early made its snapshot take 12 to 21 s and 25 to 44 CPU-s, against 1.1 to 1.6 s and 6 to 8. That holds for ordinary members as for delegates.
The base case is solved again and ends after 6 to 9 s, and the outages then take 6 to 10 s in place of one. A guess that the new connections count as far, and so turn delegates off, was wrong: in 6204
a few members still sent most of the bytes. [The cause](../../bugs/snapshots/every-replica-a-latecomer.md) has since been cured.

## The scripts of known bugs

All 18 scripts* under losses, wrong answers and availability hold. The other bugs of those lists have no script.

## Not checked

- Anything after `12d66bb1`. Seeds 6101 to 6104, 6201 and 6202 came before the last cures of estimates, blame and the probing of delegates.
- Cuts, packet loss and distance among the forty members, members with one replica, and delegates across a wide area.
- Takeovers, the live list and its acknowledgements, upgrades, and the scripts' controls.
- Kinds of fault that these seeds did not draw, and the 409 for a write without a rank, beyond one script.
- What the record cannot see: what crosses between centers, missing syncs, full disks, retention, DC lines, named and
  imported models, the settled stage and amendments. Nor does it test a study's states after outages, or an estimate's accuracy.
