# A start waits for dead machines

`start-waits-for-dead-machines`, from the project's own records (K46). One of its cases is cured. The others cannot be,
under P6 and the promise to go on without a minority.

## Cured: five replicas without two of the first three

A center did not know whether it had grown, so replicas 2, 3 and 4 waited for ever lest 0 and 1 still served as a majority
of three. But the first replica to catch up at a size has broken every smaller majority, and the ledger knows who has
caught up. Once it says so of the last replica, which is part of no smaller size, the check is dropped. A former majority
that restarts with an old charter needs the ledger too, which has the amendment.

Tests: `WitnessedFive.AnyThreeGoOnOnceTheLastHasCaughtUp`, and `SeededFaults.ThreeReplicasBecomeFive*` for the safety.

## No cure: a blackout with a dead machine in over half of the centers

Call the replicas of those centers A, B and C. Take any protocol, and two runs that are the same up to a moment t.

1. At t the power fails everywhere. Every B stays dead, and all others start.
2. At t the other centers and every C lose power. The As and Bs are a quorum, so they go on deciding: a snapshot that waits for the
   others is refused, and clients are told so. Then every B dies, every A's disk goes back to t, and all others start.

In run 2 one disk in each center is lost, which P6 allows. Every machine that runs has the same bytes in both runs. So it
acts the same, and if it serves in run 1 it forgets an outcome in run 2, and may publish that ID.

Run 2 needs the As and Bs to decide by themselves. If all centers are struck, that is D10 itself. If the ledger's quorum were
*all* centers instead, one whole center would do as a witness, but one absent center would stop every refusal and event.
Only something that cannot go back with a disk tells the runs apart, such as a hardware counter, or the operator.

Three ways around that were weighed, and each fails in run 2:

| Idea | Why it fails |
|---|---|
| A mark of a clean stop, or the time of the last write | It goes back with the disk. A power cut leaves no mark anyway |
| Wait until every deadline has passed, and refuse all that was pending | Run 2 may also have seated a replica or taken an amendment's last approval. B brings that back if it is repaired, and the ledger has two histories |
| A second copy of the ledger's position, in the settings folder | A restored image of the machine takes both back, and P6 allows that |

## No cure: a survivor that was excused

The same inside one center. C is away and excused, and the center is cut off, where it must go on confirming. In one run A and B
confirm nothing more. In the other they confirm a write, and A's disk goes back. B dies in both. The ledger heard nothing in either.

A center that is *not* cut off could put every such write in the ledger, and prove that A is whole. But it can never show
that it was not cut off for its last write, unless it gives up confirming without the ledger.

## Not cured, and rare

A damaged blob whose only other holder is absent is data that is truly missing. The first start after an upgrade from 0.3.0
has a ledger that kept no excuses.

Test, expected to fail: `tests/ledger/test_catching_up.py`.
