# A new disk that was restarted while it waited extended a deadline

`new-disk-restarted-twice-extends-the-deadline`, found by a model tester of the rounds' fixes.

An emptied replica first heard of a submission from a sibling that had slept through it, and so took it for new. Until it
has caught up it [takes any older age](paused-replica-and-a-new-disk-extend-the-deadline.md). But it knew only in memory
that the age was hearsay. After a restart it kept it, and made a majority with the sleeper that sealed too late.

The record now says so itself (`age_may_grow`), until the replica has caught up. Not storing the age at all would lose it:
the cursor in the sibling's log has moved on.

It costs one more row written at a start for each undecided snapshot. Tests: `Deadline.NorIfThatIsRestartedBeforeItHasCaughtUp`,
and `tests/round/test_deadlines.py`.
