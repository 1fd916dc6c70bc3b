# A replica that missed every change of authority takes no sibling

Bug `returning-replica-never-vouched-for`, found by a model tester of the operator's tools.

**How it shows.** A replica is down while all other centers change their authorities, and returns while a sibling is down. It waits for
[another replica's word](retired-key-taken-until-the-news-arrives.md) on its one sibling's key, and can verify nobody else.

**Why it stayed open.** The new authorities can come only from that sibling. Whoever holds a retired key could as well hand over a charter of his own making, and then
vouch for himself under it. A new authority signed by the old would be proof, but a center changes its authority when the old key is lost or stolen.

A second look found one proof that a lost authority does not spoil, and did not build it. Each running replica could sign the new charter with its
own old key as it adopts it. The sibling would hand over that signature, and the returning replica would check it under the charter that it has. That needs a
signature for every amendment to be stored and passed on, and a new step in the handshake before admission, where a mistake lets a thief in. The wait is safe, and has a remedy.

**Fix.** That proof turned out to need neither. The replica that records its center's approval signs the new authorities, so the ledger stores and
spreads the signature as it does everything. A sibling's greeting has those of the first three centers. The returning replica checks them under its own charter, and
then dials again in the ordinary way.

One replica's key can make such an endorsement, so a thief with that key could invent an authority for its whole center. So an endorsed authority is good only for a
knock, which vouches, and which that key could have made itself. It gives no connection, retires nothing, and is not saved. The real charter then comes from the ledger.
A signer that is retired, expired or of the replica's own center does not count.

Cross-signing by the old authority was weighed again, since TLS would check it unaided. It leaves out the lost key, and the commands overwrite the old one.

**Tests.** `tests/cluster/test_missed_authority.py`, which was an expected failure, and `Endorsement.*` in `tests/node`.
