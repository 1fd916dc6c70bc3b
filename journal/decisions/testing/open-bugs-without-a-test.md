# Open bugs without a test

Each open bug should have a test that is expected to fail. Such a test must fail on two cores and on 32 overloaded ones, within about 30 s of CPU and 2 GB,
or it would block everybody's work. So bugs of timing are staged in the simulator, each beside a control that must hold, and one of work counts CPU time.
These have no such test.

## Shown by a tester's script

The README lists these.

| Bug | Why it has no test |
|---|---|
| `slow-replica-keeps-its-work` | In the simulator a replica that runs for 2 ms in every 62 steps aside, as `AStarvedReplicaStepsAsideAmongNearPeersToo` shows. Real processes missed a deadline only at loads above 60 |
| `parted-minority-refuses-among-66-members` | It took 198 real replicas on four cores, and its cause is untraced. In the simulator, 16 and 33 members with few cores were slower when parted than when paused, but refused nothing, and took 20 to 46 s to run |
| `lost-routes-among-many-members-refuse-snapshots` | It was seen only on 120 separate machines, and has no script. The simulator has its own dialer, and not the one whose waits are at fault |
| `one-centers-stray-ids-get-live-snapshots-refused` | It takes 66 real replicas and minutes of CPU. The simulator's like scene, `OneCentersStrayIdsLeaveTheLiveSnapshotsTheirTime`, holds |
| `returning-replica-raises-false-alarms` | A scene of [what is left](../../bugs/studies/returning-replica-raises-false-alarms.md) showed it twice. It races with the detours through the third center, which in another run restored all links within a second |
| `many-refusals-at-once-wedge-a-center` | The cost is in the real transport's queue. It takes 8,000 snapshots, and then three cores for over a minute |

## Seen, but too large or too rare to stage

| Bugs | Why |
|---|---|
| `narrow-links-never-finish-starting`, `lost-route-costs-more-than-twice`, `starved-replicas-refuse-and-blame`, `minority-fault-refuses-among-36-members` | They need dozens of real replicas, and show in some runs only |
| `pause-adds-over-a-fifth`, `large-studies-pass-the-cycle`, `relief-and-live-list-miss-their-times`, `estimate-comes-late` | They are times on real machines, and a timed test cannot pass on all |
| `hundred-slows-in-its-last-snapshots`, `one-seal-comes-late`, `near-hub-as-combiner-delays-refusals`, `snapshots-slower-beside-reliefs`, `two-estimates-went-missing` | Each was seen once or twice, and did not repeat |
| `relief-search-stops-short` | It showed in 3 of 2,300 random reliefs, whose seeds were not kept. The plan now says that its search ended |
| `memory-of-many-ties-is-barely-bounded` | A sixth of its list [takes 0.3 GB a replica under a cap](../runtime/a-bound-on-free-pages.md#under-a-cap), and 0.7 at most. The whole run that took 35.8 GB has not been repeated |
| `old-solution-gains-a-caution` | It needs a solution of 0.8.0 that is read across that release's activation |
| `expired-detail-lingers-in-memory` | It lasts for at most 10 s, and the detail that is served is right. No test was tried |

## No failing case

| Bugs | State |
|---|---|
| `rounds-of-trials-miss-a-root` | Both of its cases are solved now, each run alone: 1090140170 `branch-7`, and the base case of 1090140669. The rounds are unchanged, so others may fail |
| `graft-leaves-solvable-outages-undetermined` | Graft 1005200027 of `case1888rte` has no `undetermined` outage now that each outage has its own budget |
| `large-base-case-skips-searches` | `borders-get-a-solvable-snapshot-refused` was taken for its case, but had another cause. [Part of it](../../bugs/base-case/large-base-case-skips-searches.md) is cured |
| `last-plant-touches-a-limit-after-a-line`, `span-hides-a-turn`, `small-plant-goes-to-a-limit-and-back`, `unchecked-claims-of-the-guards`, `spared-trial-read-may-not-read-back` | They come from reading the guards. Nobody has built a network that passes them wrongly |
| `three-winding-table-is-unchecked` | No real file with such a table is at hand to compare with |
| `eigen-is-built-two-ways` | It is harmless in every build that the project makes |

## What the simulator's tests change

`doomed-studies-lock-out-the-estimate` did not show with three simulated replicas, perhaps because studies then spread over a center's replicas.
Its test has one replica for each center, and the real scene with three was still broken. The tests of refusals by a minority shorten the deadline in place of lengthening the base case.
That of the one-way cut has eight members and a feed that is 2 s late, and shows the needless estimates, but not what they cost.
