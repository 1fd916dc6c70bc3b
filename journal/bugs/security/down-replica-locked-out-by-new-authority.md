# A replica that missed a change of authority could never return

A model tester of the operator's tools found `down-replica-locked-out-by-new-authority`. Its old key was retired, and with its new one it
exited, since its `federation.toml` did not know the authority.

**Cause.** A replica checked its own certificate against that file alone, and could learn a newer one only by connecting.

**Fix.** If the charter does not know its certificate, it trusts `keys/authority.pem` for its own center until the ledger gives it
the amendment. That file counts only if its first authority is the more recent, or an old machine would bring a dropped one back.
A new authority is therefore always dated after the one before it. The commands choose between the two lists in the same way.

The first attempt replaced the card's authority outright. That changed the founders' fingerprint, and the replica took its own data
folder for another federation's. The card now keeps what the charter says beside what is trusted.

**Rejected.** Keeping the absent replica's old key alive until it has the charter. The machine is usually absent because it is lost.

**Cost.** None.

**Test.** `tests/node/test_authorities.py`.
