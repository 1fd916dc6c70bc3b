# A paused replica gave a snapshot a new deadline

Bug `paused-replica-extends-the-deadline`, found by a model tester of the core's protocols.

**How it showed.** One replica slept through its center's submission and a blackout of all others. The snapshot was then
published, with submissions that came 8 s after the deadline.

**Cause.** The woken replica read the write from its socket and took it for new. It led, and its overdue siblings synced
its seal, since only the lead tested the deadline.

**Fix.** A replica whose own deadline has passed gives a seal no vote. The majority that confirmed the submission meets
every majority that could seal, so one replica that knows the true age is always asked. It stays silent: a failed seal
would have its center listed as missing.

**Not chosen.** A time in the write, or taking the greatest age among siblings. Either lets one wrong clock shorten the
deadlines of a whole center.

**Cost.** A seal must reach a majority before their deadlines, and not only leave the lead before its own.

**Tests.** `Deadline.IsNotExtendedByAReplicaThatSleptThroughTheSubmission`, and the race in `tests/round/test_deadlines.py`.
