# The equivalent is part of the solution

> Where does an estimate find the absent center's equivalent?

## The problem

Up to 0.9.0 it was a by-product in one replica's memory, with an unreplicated copy written 250 ms later. So it could be
[outdated](../../bugs/studies/estimate-takes-an-outdated-equivalent.md),
[die with the first replicas](../../bugs/studies/first-replicas-take-the-estimates-with-them.md), or
[be lost at a hand-back](../../bugs/studies/no-estimate-after-the-activation.md).

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Only check its age | It turns the wrong answer into a refusal, and leaves the other two. |
| A replicated note after each solution | A second write to a majority, and still a moment with a solution and no equivalent. |
| A file of its own in the seal | One more sync on the critical path, and a new kind of file for salvage, audit and backups. |
| Append it to the outages' states | Chosen. The latest solution's never expire, and every delegate of an estimate has read them anyway. |

The three centers that follow a center in the membership seal its equivalent. An attempt names the latest solution. A replica that
is behind leaves the work to a sibling, and one that is ahead has the attempt begin again.

The plan was to delete the replicas' memory of equivalents as well. But a center may be absent with all its keepers, as behind a
failed hub, and 0.9.0 estimated that. So memory stays as the last resort, with nothing older than the solution. It also serves
0.9.0's rows until the first new solution.

## Cost

Six centers of one replica, 12,000 buses, 120 ties and 3,000 outages, on four cores of a busy machine. One program ran with
and without the keeping in turn, for seven snapshots each.

| | With | Without |
|---|---|---|
| Files of a solution, at each replica | 333 kB | 301 kB |
| From the manifests to the seal, median of each run | 48, 41, 44 ms | 62, 40, 37 ms |

The bytes expire with the outages' detail. Among over 16 centers, a replica with no batch now fetches three equivalents
from a sibling if it seals. That was not timed.
