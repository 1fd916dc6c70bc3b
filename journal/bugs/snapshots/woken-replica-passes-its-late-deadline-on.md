# A woken replica passed its late deadline on

Bug `woken-replica-passes-its-late-deadline-on`, found by a model tester of the core.

**How it showed.** One replica slept through a submission and caught up. A second died, and the third came back empty.
Submissions 5 s past the deadline were published. [An earlier fix](paused-replica-and-a-new-disk-extend-the-deadline.md)
had left this.

**Cause.** The sleeper took the write that had lain unread as new. A healthy replica never corrected an age, lest one
wrong clock shorten its center's deadlines.

**Fix.** A page of the store's log says whether an age was counted on monotonic clocks alone. Such an age can only be
too low, so any replica takes it if it is greater than its own, and its round's deadline follows.

**What is left.** If every sibling has restarted before the sleeper wakes, their ages rest on wall clocks, and the
sleeper keeps its own.

**Test.** `Deadline.IsTakenFromItsSiblingsByAReplicaThatWakesToAnOldWrite`, and `tests/round/test_woken_replicas.py`.
