# Agreeing on removal

> What keeps one mistyped limit from erasing a center's history?

A record's facts only grow, so that records merge in any order, and "expired" was one such fact. Any replica could state
it, and its siblings copied it from its log within 3 s. An independent check ran one replica for 10 s with a mistyped
`solution_gb`, and 20 of 20 solutions were gone from all three. The manual said "give them the same settings".

## Options

| Option | Why not, or why |
|---|---|
| Each replica erases only its own copy | A typing error then costs one copy. But repair must be told not to fetch it again, and an empty disk cannot tell an expired blob from a scarce one. The number of copies would fall with nobody having decided that. |
| Put the limits in `federation.toml` | Retention is a center's own business, and one wrong clock would still be enough. |
| Store each replica's vote in the record, and expire at a majority of votes | It fits the merge, and needs no new call. But a fact cannot be taken back: a mistake at A in March and one at B in June would erase, in June, all that is older than March. |
| **Ask, and store only the result** | One call, at most once a second, and only while something is past the asker's own limits. Each replica names up to 128 of its oldest snapshots, with how much of each it would erase. What a majority names is expired, and spreads as before. |

The stored votes were not built: the test `ALimitThatIsMistypedAtEachReplicaInTurnErasesNothing` is the schedule that
they fail by construction. No stored format changed.

An opinion may be up to a call's patience old, 10 s at most. So two replicas that are both wrong within 10 s count as a
majority, which they nearly are.

## Two details

A replica that would erase a whole snapshot also agrees to erase its details, so the level taken is that of the last
replica needed for a majority. With limits that all differ, the middle one rules.

The old code erased details first and then looked at `solution_gb`, which counts them. An opinion has to imitate that
without erasing anything. Otherwise whole solutions would go where dropping details was enough.

## A wrong guess

The manual said that a wrong clock erases nothing, since age is counted on the monotonic clock. That holds for the wall
clock alone. With every clock of one machine moved on by two days, as after a virtual machine's long suspension, 0.3.0
erased the details of all older solutions at all three replicas, under default settings. The same call cures it.

## Checks

Both mistakes are tests on real processes, and both fail on 0.3.0. In the seeded faults, one of three or two of five
replicas would erase all but the latest solution, while disks are lost and messages dropped. With two of three the same
checks must fail, and do. A search of 6,000 further seeds at each size found nothing.
