# A restarted center is blamed by centers that wake

`restarted-center-blamed-by-woken-ones`, found by a model tester of the core. It is cured. It broke the promise that a refusal names the absent and no other.

**How it showed.** Of three centers, two were paused past the deadline. The first had submitted, ran through the deadline, and restarted 2 s before they woke.
The ledger's refusal was `unreachable` and named it in 10 runs of 15, and in none of 15 without the restart. The refusal itself is right.

**Cause.** With no witness left, a center is blamed if it does not testify and the others cannot reach it now. The woken centers were a quorum, and concluded before its links were back.
The simulator showed a second way: centers that wake 1.5 s before the deadline count as witnesses, with the same dead links.

**Options.** Waiting for every center during 3 s after any wake cures the first. But a stall of half a second counts as a wake, so on a crowded machine it could put off every refusal
again and again. And it leaves the second.

**Fix.** An inquiry waits for every center only while it has no witness, for 3 s from the deadline or from a pause of over 2 s. After such a pause a replica is no witness for 3 s.

**Tests.** `tests/round/test_refusals.py`, and `Deadline.DoesNotNameACenterThatRestartedBesidePausedOnes`, which failed without the fix in 4 of 4 orders
for the second way and 1 of 4 for the first.

**A like fault.** A `superseded` snapshot listed the centers whose announcements had not come in the moment that its refusal took, and `status` said to call them. Their time had not run out, so it lists none.
