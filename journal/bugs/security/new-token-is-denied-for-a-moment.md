# A new token can be denied for a moment

`new-token-is-denied-for-a-moment`. A model found it in one of 5,000 seeds of the simulator, after [the cure for emptied
siblings](emptied-sibling-helps-to-deny-a-token.md). It is open.

**How it showed.** One use of a confirmed token was refused as unknown. It worked everywhere later.

**Cause.** Not traced. A sibling that has started and caught up answers for its list before it has heard every other
one, and so presumably lacked the token.

**What failed.** Letting only a replica that has heard all its siblings answer removes the denial in that seed. But a
center that restarts beside a dead machine would then take no named token at all.

**Left to try.** A note in the store that only says that a token exists would let the replica answer 503.

**Test.** `tests/store/test_tokens_beside_a_lost_list.py`, which is expected to fail.
