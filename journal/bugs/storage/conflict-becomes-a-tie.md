# A 409 became a 410

Bug `conflict-becomes-a-tie`, a lead of a model tester of the core. A model helper showed it in the store's simulator, and a second way on real processes.

**How it showed.** A snapshot had ended, with two replicas' votes for one content and the third's for another. A third content got
409. Once the replicas had read each other's logs, it got 410.

**Cause.** [A conflict was final](tied-rival-is-confirmed-afterwards.md) when every replica voted against. That shows that the content is never
taken, but not that the others do not tie.

**Fix.** A vote against comes with the voter's record. Without a confirmed rival, a conflict is final only if all those name
one and the same content. No replica takes a second after that.

**Dropped on paper.** To keep 410 for the contents that took part in the tie, and give all others 409. With a replica down nobody knows
which those are, so a client would get 503 for as long. To call the rival confirmed: a vote does not show that its blob is held.

**The second way.** A disk that was lost with a vote which nobody had read, and is later put back, brings in a second content. If
the first was never confirmed either, 409 then became 410. So a replica that meets an unconfirmed rival of an ended snapshot now submits
that rival again, as its own client might at any time, and answers 409 once it is confirmed.

**What is left.** The 409 is given without that if the rival's blob cannot be found, or if the snapshot has not ended, when the
replicas take the rival over by themselves. Should that fail too, such a disk still makes it 410. Both tell the client to use a new ID.
That is [open](conflict-with-a-lost-rival-becomes-a-tie.md).

**Cost.** Such a client waits until the logs are read, at most 3 s, or for one more write.

**Tests.** `Rivals.AThirdContentIsNotToldOfAConflictThatBecomesATie`. The seeded faults now check this rule too.
`tests/store/test_rival_submissions.py` has the second way, and failed without the fix.
