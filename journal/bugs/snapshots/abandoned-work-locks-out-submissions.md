# Work for refused snapshots locked out submissions

Bug `abandoned-work-locks-out-submissions`, found by a model tester of load and stress.

**How it showed.** A model with a shuffled column made one answer take minutes. After three such snapshots every thread
of the center was busy on refused work, and no submission was answered.

**Cause.** A scope skipped its queued computations, but could not stop one that had begun.

**Fix.** A computation runs under its scope's flag. Each run of a sparse factorisation and each index of a shared loop
looks at it, and unwinds to the scope once it is down. A shared loop first waits for its helpers. The solver's shared
caches take in only finished values, so nothing half done is left in them.

**Not chosen.** A thread kept for submissions would answer them, but leave the next snapshots without cores.

**What remains.** Until its deadline such a snapshot may still take every thread, and a submission waits that long.
Ordering a model belongs to no snapshot, and is not stopped.

**Cost.** A load of one flag for each run or index.

**Tests.** `Scope.ItsEndStopsAComputationThatHasBegunAndFreesTheThread`, and the test in `tests/round/test_overload.py`.
