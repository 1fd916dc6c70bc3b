# Two wrong limits that never met erased a solution

`stale-opinion-erases-solutions`, found by a model tester of the core's protocols.

Replica 0 had a mistyped `solution_gb`, and was corrected. Then replica 1 started with the same typo, and a solution was
erased everywhere. Replica 2 had asked both within one call, which stayed open for 10 s, and counted the reply of a run
that had ended.

A start already voids that sibling's replies to writes, and news of one voids the others'. Opinions on retention now go
the same way, so those that are counted come from runs that overlapped. It costs one more question after a restart.

Test: `Retention.TheOpinionOfARunThatHasEndedDoesNotCount`.
