# One slow clock refused a snapshot

Bug `one-slow-clock-refuses-a-snapshot`, found by a model tester of the core's protocols.

**How it showed.** A replica started two minutes behind, and had a snapshot refused 3 s into its 30 s, with the healthy
centers named.

**Cause.** It stamped the submission before any peer had told it the time, so the age jumped with the correction. And
one replica's deadline was enough for a refusal.

**Fix.** Within a run, a submission's age is on the monotonic clock. For every other way to a short deadline, a
testimony says whether its author is still in time, and a refusal needs a center whose majority is not. Such a center
[can no longer seal](../snapshots/paused-replica-extends-the-deadline.md). An overdue replica that is asked to combine says so too,
and is passed over: otherwise each would cost a quarter of the deadline.

**What remains.** The stamp on the disk stays wrong. If that replica starts again before the outcome, it sits that
snapshot out.

**Cost.** If only a minority of one center is left that knows when a snapshot began, the refusal waits for the others'
deadline, which begins with the first inquiry at the latest.

**Tests.** `Deadline.IsNotCutShortAtAReplicaWhoseSlowClockIsCorrected`,
`Deadline.IsNotCutShortByReplicasThatStartWithAFastClock`, and the race in `tests/round/test_deadlines.py`.
