# A rush can end late, or name a running center

Bugs `rush-of-lagging-feeds-ends-late` and `rush-blames-a-running-center`. A model found both in the simulator, when it gave
the tests of [the cure for overloads](overload-of-many-members-publishes-nothing.md) more seeds. Neither was tried on real
processes, and no cause was traced.

**The scene.** 22 centers behind three hubs have half a core for each replica. A solve takes 1 s, and the deadline is 5 s.
Forty snapshots come at eight times that pace.

**The late end.** With seed 9 and feeds up to 6 IDs apart, snapshots 4 and 11 are published. Then 20 runs out of time in its
outages, and 21 to 43 are refused as `late` in the base case.

| Feeds are apart by up to | Seeds | With a refusal other than `superseded` |
|--:|--:|--:|
| 0 IDs | 10 | 0 |
| 6 | 10 | 1 |
| 12 | 3 | 1 |
| 18 | 2 | 2 |

**One cause, cured.** When the pin lost a field, seed 1 at 6 IDs failed too. A trace showed that `release_all` never ran, which had
been the suspect. Snapshots 13 to 15 had been announced by some centers when 39 was taken in hand. Only pinned and withheld ones
were overtaken, and only at that moment, so these ran into their deadline. Now, for as long as a rush has a snapshot in hand, it
overtakes each lower one that its own center has submitted. All of 8 seeds then pass at 6 IDs, 4 at 12, and none at 18.
In those that fail, a snapshot runs out of time in hand. One that takes 1 s alone took 3 s beside the refusals of the others.

**The blame.** With seed 1 and feeds in step, center 9 dies 0.4 s into the rush. Snapshots 5, 6 and 8 also name center 19,
which runs. Fourteen other runs name only center 9. Since `ba61580f` that seed passes, but the fault is not cured: of seeds 1 to 58,
seed 37 names center 6. So the test now begins there.

**Tests.** Two in `tests/round/test_open_bugs.py`, which are expected to fail. The second is too rare to be strict.

**Since then,** the blame has been [settled](../../decisions/snapshots/a-centers-own-word-clears-it.md).

The late end is cured by [gathering announcements](../../decisions/network/gathering-announcements.md).
