# Handing over to the previous program

> How can each program speak one protocol version, while centers still upgrade one replica at a time?

**Problem.** Under [the version gate](the-version-gate.md) a program spoke two versions. Release 0.8.0 had about 50
branches for that, with four open bugs among them, and could delete nothing. Now a release comes with the previous
program, as TigerBeetle's does, and the two take turns in one process. [The manual](../../../docs/internals/changes.md#changing-the-protocol-or-a-stored-form)
has the steps. The options below were weighed on paper, and only the chosen ones were built.

`last-founder-shuts-out-a-rollback` [ends with this](../../bugs/ledger/last-founder-shuts-out-a-rollback.md).
`rollback-misses-expired-detail` and `restore-after-a-rollback-needs-every-sibling` needed a rollback to 0.7.0, and end with protocol 8.

## Which program starts

| Option | Verdict |
|---|---|
| Read the disk, check it without writing, and run the earlier program if it says 9 | The first plan. An empty disk needs a second way. After a stop of all, the old rules would solve one more snapshot. And the check would be a second start that imitates the real one. |
| Always the earlier one, which hands back | Every new federation would depend on it. |
| The new one, with all writes but the ledger's held back. A greeting, or 10 s without progress, makes it hand over. | Chosen. One way serves an own, an old and an empty disk. The check is the real start, and all that start together activate at once. |

It costs a second start in each rolling restart, and 10 s where all have stopped and one stays away. The hold lies in the
real disk, and not in a wrapper, which would silently miss any call that the port gains later.

## Keeping the seat

| Option | Verdict |
|---|---|
| New boots | A cold start, which one dead machine in each center stalls. |
| The same boot, if a digest of its votes matches the disk | No ballot at all. But the replica would be enrolled with no fresh record, and the store's proof of catching up rests on that. |
| A new boot that votes for the old one until it is seated, as after an amendment | Chosen. The old boot cannot have voted after the activation, so nothing needs to have been synced. |

## One that misses the activation

Letting the two programs connect for the ledger alone would have needed a filter on every other message, at hubs too. So
they never connect, and a greeting is a hint. Hints from enrolled peers alone are not enough: with one new, one old and one
dead replica in each center, nobody is enrolled. So a replica with no quorum follows any. A wrong hint costs 10 s.

## A program that could no longer start

All replicas read their settings anew at one moment, perhaps weeks after the last restart. So the earlier program runs the
later one on trial whenever its files change, and once a minute. If that fails it answers the roll with its own version.
Restarting without the offer would have restarted a whole center at once. A trial at the roll call would have had one second.

At first only the times of the program, the settings and the charter were watched. A tester loosened a key's mode within
the minute before the activation, and the replica ended at the hand-back. Keys and tokens are now watched too, by the time
of their last change of any kind. A slip in the last half second still passes.

## The feed

Dropping the columns that 0.8.0 lacks would be a branch for each, and could change what a model means. So the importer hands
over too, to the previous release's Python code.

## The wait

`bench/activation.py`, with every replica on the same 5 cores of a busy machine. Clients submit and read at every center.

| Federation | A snapshot before | The one that activates, until all have read it | The next | First hand-back to last readiness |
|---|--:|--:|--:|--:|
| 14 centers, 42 replicas, 62,000 buses, three runs | 1.5, 1.8, 1.9 s | 6.1, 6.9, 7.1 s | 2.0, 2.3, 2.5 s | 4.2, 4.7, 4.9 s |
| 120 centers, 360 replicas with hubs, 7,200 buses | 6.4 s | 66 s | 13 s | 70 s |

No cold ballot was counted in the runs whose counters were read, one of the first size and two of the second.
With 72 replicas on a core the wait is for the cores: 316 CPU-seconds, where `up` of the same federation takes 175 and 40 s.
That is under one for each replica, but it has not been measured on separate machines, and here a snapshot that was under
way would have passed its deadline. I did not find out where the further 140 go.

The runs with 14 centers, and two earlier ones with 120, had clients that tried again every 10 ms. With 120 that took the
cores from the hubs: 89 and 103 s, with 409 CPU-seconds in the first. They now wait half a second.

**Cost.** The patch of 0.8.0 has about 950 lines with its context, and a package grows by 18 MB. The tests' two builds of 0.8.0 share a folder, so
the second compiles only the third of the files that the patch reaches.

## What the tests got wrong

- The storm with upgrades failed 2 of 6,000 runs, beyond its usual seeds. Its new step that upgrades all also restarted machines
  that were gone for good, and it allowed a second cold start only after an amendment. One is needed too where a cold ballot
  recovers an activation that seats boots which have ended.
- The history checker called an event of 0.8.0 different from the same one of 0.9.0, for the new field `provisional`.
