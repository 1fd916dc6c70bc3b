# A replica that missed every change of authority takes no sibling

Bug `returning-replica-never-vouched-for`, found by a model tester of the operator's tools. **Open.**

**How it shows.** A replica is down while all other centers change their authorities, and returns while a sibling is down. It waits for
[another replica's word](retired-key-taken-until-the-news-arrives.md) on its one sibling's key, and can verify nobody else.

**Why it is not fixed.** The new authorities can come only from that sibling. Whoever holds a retired key could as well hand over a charter of his own making, and then
vouch for himself under it. A new authority signed by the old would be proof, but a center changes its authority when the old key is lost or stolen.

A second look found one proof that a lost authority does not spoil, and did not build it. Each running replica could sign the new charter with its
own old key as it adopts it. The sibling would hand over that signature, and the returning replica would check it under the charter that it has. That needs a
signature for every amendment to be stored and passed on, and a new step in the handshake before admission, where a mistake lets a thief in. The wait is safe, and has a remedy.

**What was done.** Health names a remedy that loses nothing: to restart the replica with its sibling's `federation.toml`.

**Tests.** `tests/bugs/test_returning_replica_never_vouched_for.py`: one is expected to fail, and one shows the remedy.
