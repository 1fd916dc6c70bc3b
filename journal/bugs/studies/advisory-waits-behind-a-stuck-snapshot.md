# An advisory study waits behind a stuck snapshot

`advisory-waits-behind-a-stuck-snapshot`, which d5bddda6 caused, was found by a model tester of the core.

**How it showed.** 17 centers had a cycle of 10 s and a deadline of 30 s. One submitted a snapshot and was killed. The
next snapshot's advisory study began 20 s after its submissions, and until then 16 centers were listed as awaited. Among
16 centers, and in 0.7.0, it was done within 2 s.

**Cause.** The first snapshot stays in hand until its deadline, though it cannot be solved, so all withhold the next.
`AdvisorySchedule::review` waits while a center that is present has not announced.

**Fix.** While a center is surely away and no sibling hears it, a replica withholds nothing. It also asks for missing
announcements again, which releases them at replicas that have not noticed the absence.

**Cost.** A rush during a center's absence is announced whole, as in 0.7.0. Nothing can be solved then.

**Tests.** `Withholding.EndsWhenTheSnapshotInHandHasLostACenter` kills, pauses and cuts off the center, with and without
hubs. `tests/round/test_advisory_among_many_centers.py` awaits the study itself.
