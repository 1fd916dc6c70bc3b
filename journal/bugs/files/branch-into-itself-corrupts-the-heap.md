# A branch into itself wrote past a heap block

Bug `branch-into-itself-corrupts-the-heap`, found by a model tester of the solver.

In an island with no tie and two or more buses, a branch into itself at the bus whose equation comes last ended the
replicas, at once or some snapshots later. `Tables::add_drafts` wrote 12 bytes one past the last entry. In an area with
ties the same write spoilt another line's draft, which cost iterations and no answer.

The cause and the fix are those of [the lone bus](branch-into-itself-kills-a-center.md). Whether the write shows depends
on the allocator, so `EvaluationOrder.EachEntryOfALineIsThatOfItsFarEnd` tests the entries themselves. It fails with the
old ones.
