# Backups from before a change of authority did not bring the federation back

Bug `going-back-past-a-new-authority`, found by a model tester of the operator's tools.

**How it showed.** Every center restored a backup from before one had changed its authority. The others refused that center's certificates, so
it could not approve the amendment again, and its old keys were gone.

**Cause.** A replica trusted an amendment's authorities only once its center's approval was in the ledger. Where the other centers are a quorum, it is enough
that they approve first, which the guide did not say. Of two centers, neither could record anything.

**Fix.** A replica that is not healthy, and is given an approval that fits its charter, trusts those authorities for the rest of its run. That is
the same operator's word. It still answers 503, and `approve` repeats until the ledger is in reach. To keep the old keys would not help one who had lost them.

**Cost.** An approval that got 503 may have made a replica trust an authority, as it may have been recorded.

**Test.** `tests/node/test_authorities.py`.
