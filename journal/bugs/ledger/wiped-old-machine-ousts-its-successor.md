# A replaced machine that restarted itself ousted its successor

Bug `wiped-old-machine-ousts-its-successor`, found by a model tester of the store's fixes. It came from [an earlier fix](../storage/folder-emptied-under-a-running-replica.md).

**How it showed.** A machine was cut off and replaced, and its data folder was removed while it ran. When its link returned, the new machine exited.

**Cause.** The restart executed the program anew, which forgot [its lineage](woken-old-machine-ousts-its-successor.md), and so took the seat as any start does.
A restart for a damaged database went the same way.

**Fix.** The restart hands the lineage on in the environment, as `TIELINE_LINEAGE`, which the next program reads and removes. A lineage now begins at the
last boot that was seated, not the first, so that it does not grow with every restart.

**What is left.** A process that never learnt of a seat of its own has no lineage. Nor has [a new process](crashed-old-machine-ousts-its-successor.md). Each is an ordinary start, which is safe.

**Cost.** A lock and a small copy for each entry of the ledger.

**Test.** `tests/store/test_moved_replicas.py`, which failed without the fix. Its first version linked the old machine to one sibling only, and they never connected.
The tester's script holds. The restart for damage shares the code, and has no such test.
