# A center that missed the new authorities of all others could not rejoin by itself

Bug `down-center-locked-out-by-new-authorities`, found by a model tester of the fixes to rounds, links, keys and amendments.

**How it showed.** A center approved an amendment in which both others changed their authorities, and lost power. When it
returned they had renewed their certificates. It refused them all, and nobody could publish.

**Cause.** An amendment travels only over connections, which the old charter's authorities authenticate.

**Fix.** The link from the old authorities to the new was there already: every center that stays must approve, so its own
ledger holds the next charter, with its own operator's word for it. A replica now trusts the members' authorities in
each amendment of the next revision that its center has approved. It connects, fetches the adoption, and starts afresh.
Newcomers in that charter are still refused until then. A cross-signature was the first idea, but a lost key cannot make one.

**Cost.** An approved authority is trusted before the last approval. That ends when any amendment is adopted.

**Left.** A center none of whose disks has its own approval still needs the adopted charter copied to it.

**Tests.** `tests/node/test_authorities.py`, which also shows that the copy works.
