# A new token could be denied for a moment

`new-token-is-denied-for-a-moment`. A model found it in one of 5,000 seeds of the simulator, after [the cure for emptied
siblings](emptied-sibling-helps-to-deny-a-token.md).

**How it showed.** One use of a confirmed token was refused as unknown. It worked everywhere later.

**Cause.** Two replicas confirm a token, and one of them loses its list. It catches up with the list of the third, and
those two are then a majority without the token. A listing, or a withdrawal by name, missed it in the same way.

**What failed.** Letting only a replica that has heard all its siblings answer. A center that restarts beside a dead
machine would then take no named token at all.

**Fix.** A token that some replica has missed is confirmed only with a note in the store, which has its name and a hash
of its digest. Before a replica calls a token unknown, it syncs its store. If it finds such a note, or cannot sync, it
needs the lists of all siblings, and otherwise answers 503. If none has the token, as after a restore, the note is struck
out.

**Cost.** An unknown token costs a poll of the siblings' stores. Adding a token while a replica is away needs a store
that can confirm a write.

**Test.** `ATokenIsNotDeniedWhileItsLastHolderIsUnheard` in `tests/store/token_fault_test.cpp` stages the scene. It
replaces a test of the one seed, which any change to the messages gave another run.
