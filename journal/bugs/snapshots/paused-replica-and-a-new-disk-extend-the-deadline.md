# A new disk took a paused replica's late deadline

Bug `paused-replica-and-a-new-disk-extend-the-deadline`, found by a model tester of the fixes to rounds, links, keys and
amendments. It is a variant of [an earlier one](paused-replica-extends-the-deadline.md).

**How it showed.** One replica slept through its center's submission and a blackout, after which a second came back with an
empty disk. The snapshot was published with submissions that came 6 s past the deadline.

**Cause.** The emptied replica took the submission's age from the first sibling that answered, and never corrected it. With
the sleeper it made a majority that was still in time.

**Fix.** Until it is healthy, a replica keeps the greatest age that it hears for a submission which it has learnt in this
run. It has to poll the third replica before it is healthy, since the sleeper was excused from that write.

**Not chosen.** Correcting ages that were on its disk, or doing so while healthy. One wrong clock could then shorten the
deadlines of a whole center.

**Cost.** A replica that learns a submission as it starts now always takes the age of a sibling that has restarted with a
fast clock, where it used to depend on who answered first. The two can have that snapshot refused early.

**What remains**, by reading, not shown. The late age stays if the emptied replica is restarted between its two siblings'
answers, or if the sleeper's excuse has been withdrawn before the disk is lost and the third replica stays away.

**Tests.** `Deadline.IsNotExtendedByAnEmptyDiskThatFirstAsksTheReplicaThatSlept`, and the race in `tests/round/test_deadlines.py`. A draft of
that test kept the third replica away for 5 s, and passed on the faulty program, since even the new deadline ran out.
