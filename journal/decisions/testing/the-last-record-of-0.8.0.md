# The last record of 0.8.0

> After the last fix, does what clients send and get back under faults keep the promises?

Recorded by a model tester who wrote none of the code, on commit `c28512f7`. Six loads ran side by side on 24 cores of a
busy machine, against the unchanged program. Their scripts are not in this repository. No record shows a lost write or a
wrong solution. A trial beside them found [one bug](../../bugs/storage/expired-detail-takes-the-room-of-newer-detail.md).

## Synthetic networks under many faults

An earlier tester's recorder ran for 600 s with no rule ignored: 800 buses, centers of 3, 5, 1 and 3 replicas, and a
deadline of 8 s. It sends rivals, bursts, stray IDs and bad readings, and strikes whole centers, so many refusals are due.

| Seed | Links | Faults | Calls | Published | Studies | Base cases and outage states tested | Complaints |
|---|---|--:|--:|--:|--:|--:|--:|
| 4101 | 20 ms round trip | 52 | 84,603 | 230 of 324 | 876 | 77 and 301 | 0 |
| 4102 | Two hubs | 58 | 109,398 | 509 of 687 | 1,167 | 170 and 849 | 1 |

It checks durability, order, outcomes, reasons, blame, deadlines, ages, health, events, ranks, studies, forecasts,
alarms, history, named tokens and the audit log. Every third solution was tested against the AC equations. The worst
balance, as read back, was 3.8e-7 pu in a base case and 7.9e-5 pu after an outage, where 5e-4 is promised. No voltage
after an outage was over 6.8e-6 pu from exact.

## An imported network through an upgrade and growth

A load that was written for this record ran for about 550 s. PowSyBl's sample of Portugal, imported by 0.7.0, has 379
buses and 946 outages. It was cut into three centers, with `--settle` and a deadline of 12 s. Every replica began on the
real 0.7.0 and was upgraded in turn, and protocol 9 became active. Midway the first center archived, let its detail
expire, and grew. A later amendment changed the deadline.

Minorities were killed, paused, emptied, restored from backups, or had their disks filled. They also archived, or lost
disk and archive together. Twelve times every replica was killed at once.

| Seed | First center | Faults and archivings | Calls | Published | Slowest | Studies done | Tokens added, withdrawn | Complaints |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 4103 | 1, 2, then 3 replicas | 64 | 25,180 | 539 of 539 | 3.7 s | 295 of 297 | 503, 173 | 0 |
| 4104 | 1, 2, then 3 replicas | 65 | 23,894 | 515 of 515 | 5.7 s | 282 of 283 | 486, 177 | 0 |
| 4105 | 3, then 5 replicas | 79 | 31,392 | 525 of 525 | 5.2 s | 275 of 275 | 458, 174 | 0 |
| 4106 | 3, then 5 replicas | 89 | 31,697 | 528 of 528 | 5.2 s | 276 of 277 | 470, 165 | 2 |

In the first two, the other centers had one replica each, and the second replica's disk was too small for the expired
detail. It served and said so, and was healthy once it had archived (4103) or its disk was enlarged (4104).

The check asked for these:

- Every read of a solution is the same, with a true age. `latest` never falls, and a rival gets 409.
- No 404 or 410 for a solution, nor for detail that was archived before it expired. No 503 without a fault or a step of
  the operator's.
- In the end every replica gives every solution and every event, and `verify` passes one solution there.
- No study fails or has two results. None vanishes, but by an amendment or a stop of its whole center.
- A token works from its confirmation until its withdrawal, never after, and every replica's audit log has both.
- An uncut federation without faults gives the same answers. For 112 snapshots that met a fault or a step, the counts of
  verdicts were equal. Voltages agreed to 1e-8 pu in the base case, and to 4.2e-6 pu in 672 instant and 672 settled
  views of outages. For 76 studies they agreed with publishing the same change to 2e-8 pu.

## The complaints

| Seed | Complaint | Judgement |
|---|---|---|
| 4102 | An outcome's event came 5.7 s after the deadline. | The rule is too strict. One center alone had that ID, and could send nothing for 13 s. It showed `incomplete` by itself within 1 s of the deadline, and the event followed the cut, as promised. The recorded refusal adds that center to the missing. |
| 4106 | Twice a study was `pending` at one replica, milliseconds after it was `done` at a sibling. | Every replica of those two centers still ran 0.7.0. No upgraded replica did this. |
| 4103 to 4106 | The state after an outage is not the same to the last digit at 0.7.0 and 0.8.0. | Rounding, as each rebuilds it: no number differed by over 8e-10. Within one release all reads were equal. Not counted above. |

In a rehearsal before the last fixes, a study from under 0.7.0 vanished once all three replicas of its center had
restarted in turn, two of them to upgrade. That was taken for 0.7.0's own bug, and not followed. The four runs had none.

## What these records cannot show

- What crosses between centers, missing syncs, keys and certificates, the console, the Python client, `--watch`, DC
  lines, schemes, measurements, the erasure of whole solutions, centers that join or leave, and a rollback.
- Speed, and more than four centers.
- An error that Tieline makes in the imported network however it is cut: the comparison there is with Tieline itself. That
  load had no cuts or delays.
- A study's states after outages, and the accuracy of advisory studies. So the last fixes, to an absent center's headroom
  and to the importer, are hardly tested here.
- Whether a refusal was needed while overlapping faults struck majorities.
- Later changes to the importer. Nothing in `src/` had changed when this was written.
