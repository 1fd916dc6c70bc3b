# A paused replica put an old model back

`paused-replica-puts-an-old-model-back`. A model tester of the clients found it.

**How it showed.** A client gave up registering B at a paused replica, and registered B and then C at a sibling. The replica woke, served the
old request, and B was the newest again.

**Cause.** Since [a model may be put back](../commands/replay-solves-a-withdrawn-model.md), a registration draws a new rank whenever it runs, even for a client that has long gone.

**Fix.** The replica asks the socket itself whether the client still waits: before it saves, and again once a majority has told it the highest
rank. If it does, the rank is older than whatever that client does next. If not, the model gets no rank.

That left a tie, which a second model tester found as `abandoned-model-wins-a-tie-of-ranks`: a replica that is paused between drawing the rank and
sending it, for a client that does not send B again. A rank is now also at least the agreed clock, in microseconds.

**Rejected.** A parameter that names the model to replace fails for A, B, A. One with a count would work, but only for clients that send it.

**Cost.** A client that closes its sending side and then waits gets 503. Each write holds a second file descriptor.

**What remains.** A proxy that keeps the connection open for a client that has gone, or a frozen machine that never gets the client's close, hides that from a call without a `rank`:
[delayed-registration-puts-an-old-model-back](delayed-registration-puts-an-old-model-back.md).
The tie needs two replicas' clocks to differ by less than the time from one draw to the next.

**Tests.** `tests/api/test_late_registrations.py`, and `DeskTest.ARegistrationWhoseClientLeavesAtAnyStepDoesNotBecomeTheNewest` and
`DeskTest.ARegistrationThatIsPausedOnceItHasItsRankDoesNotPassALaterOne`.
