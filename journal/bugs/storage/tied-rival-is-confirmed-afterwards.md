# A rival that was told "tied" was confirmed afterwards

`tied-rival-is-confirmed-afterwards`, found by model testers of the record against every promise, and of the operator's tools.

With one replica paused, two contents for one ID split the others. The snapshot ended, and both clients got 410. When the
third woke, the same two calls gave 200 and 409.

**Cause.** `TIED` stopped only new votes. A write that began earlier kept its one yes for 10 s, and the waking replica
made that a majority.

**Fix.** A content that has a rival can be confirmed only without the rival's voter, and so only under an excuse. That
gives the ledger a way to order a confirmation against a tie.

| The writer | Rule |
|---|---|
| Is among those that said "tied" | It looks at its own record before it confirms. |
| Is not, and has an excuse | No tie is told. The client gets 503 until that writer is back. |
| Is not, and gets one later | It asks for the votes again. A replica reads that request only once its ledger has the excuse. |

A fact "tied" in the record was the first idea. Records merge, so it meets "confirmed", and either may have been a minority's.

**The same mistake elsewhere.** Fresh seeds of the store's simulator (501605 of `ThreeReplicasWithLongSilences`, in the
tree of that hour) showed a 409 that became a 200. A conflict rested on a bare majority's votes for a rival that was never confirmed,
and a lost disk took one back. A conflict now needs a confirmed rival, or every replica's vote. My first version asked for
the confirmation alone, and failed at once: nobody confirms a content once its ID is decided.

**Cost.** The loser of a race waits for the winner's confirmation, a few milliseconds. Three different contents get 503
until the snapshot ends, where each got 409. A write that a recovery has overtaken is now repeated, and no longer gets 503.

Tests: `Rivals.*`, and `tests/store/test_rival_submissions.py`.
