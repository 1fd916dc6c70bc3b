# A center that was cut off got the healthy ones named

Bug `refusal-names-healthy-centers` (K30), which the journal had on record and a model helper reproduced.

**How it showed.** A cut-off center submitted an ID a deadline before the others, and returned just after they did. The
refusal named both of them as unreachable. Two of four centers, each cut off by itself, also got the other two named.

**Cause.** Every witness had a vote, however few it had reached, and those that had only just heard of the ID had none.

**Fix.** A center that reached less than half of the centers loses its vote if a larger group was together. If no
witness is left, it is the one named. That alone would blame the survivor when most centers were down or paused, so
centers count as a group only if they ran throughout. The rounds set no timer while idle, so the ledger's tick notices pauses.

That passed in the simulator and failed on real replicas, whose connections come back one by one: the first made a quorum,
but no group. So for 3 s after its cut, such a center's inquiry waits for every center. That is the cost.

Waiting until the others are witnesses too was the simpler way. But centers that had been down would then accuse the
survivor, which announces nothing once it is overdue.

**Equal halves** still get all four named, and no rule can do better. The halves are alike in all that can be observed, each
was out of the other's reach, and every center reads the same record. Naming one half would tell that half nothing true of
whom it missed.

**Tests.** `Deadline.NamesTheCenterThatWasCutOffWithAnEarlySubmission`, `Deadline.DoesNotNameTheHalfThatStayedTogether`,
`Deadline.NamesTheCentersThatWerePausedBesideAnEarlySubmission` for the other side, and the test in `tests/round/test_refusals.py`.
