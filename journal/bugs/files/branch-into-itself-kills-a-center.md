# A branch into itself killed every replica of a center

Bug `branch-into-itself-kills-a-center`, found by a model tester of the solver.

**How it showed.** A snapshot left a station as an island of one bus, with a running unit and a branch from the bus to
itself. All three replicas ended with SIGSEGV, and again at each restart while the breakers stayed so.

**Cause.** The lanes keep each bus's neighbours in one list, which leaves such a branch out. `EvaluationOrder` still gave
the branch two entries in that list: whichever would follow. `Tables` added the branch's mutual admittances there. They
are zero, since `build_network` folds them into the diagonal, so the tests of such branches in ordinary areas passed. In
an island of one bus the list is empty, and the write went through a null pointer.

**Fix.** A line's entries are optional, and a branch into itself has none. The other users of a line's two ends were
read for the same mistake: `Layout` and the factors take the diagonal's slot, and `Bridges` treats every open line as
such a loop already. It costs nothing.

**Test.** `OddElement.ABranchIntoItselfMayStandInAnIslandOfAnySize`, which ends with SIGSEGV without the fix.
