# A held approval waited for a replica that could not start

`held-approval-waits-for-a-replica-that-cannot-start`. Two model testers' scripts showed it, when they could no longer
grow a center from one replica to two.

**How it showed.** They approve, and then start the new replica from the shared folder. It exited, since no charter
listed it. A held approval was also lost at a restart.

**Cause.** [The hold](amendment-makes-half-of-a-center-new.md) waited for the replica, and the replica for the adoption.

**Fix.** A replica that its charter lacks checks its own settings and keys, listens at its address, and fetches the
charter once its siblings have adopted it. `up` learns of it from the held amendment. That is now a note in the store,
which 0.7.0 ignores.

**What failed.** At first a packed folder never got the charter: only a healthy replica gave it, and the lone sibling
has no majority once it has adopted it.

**Cost.** Like any other approval, a held one now outlasts the token that gave it.

**Test.** `tests/cli/test_growth.py`.
