# A growth stopped a center until its history was copied

A model tester of the operator's tools found `growth-stops-a-center-until-its-history-is-copied`.

**How it showed.** Three replicas became five, and an old one died before the last approval. With 500 solutions and
10 Mbit/s, the center took no submission for 22 s, and the snapshot was refused. A year's history would take hours.

**Cause.** A start copies every blob that fewer than a majority hold. Two survivors are no majority of five, so that was
everything, and they could confirm nothing without a newcomer. Growing from one to two did this with no fault.

**Fix.** A vote needs the records and the blobs of what is undecided. The old blobs matter only to how many disks may
be lost. So a replica that has never caught up, and finds most of a stretch of history scarce, leaves out what is
decided, begins to serve, and runs the whole catch-up again. Until that ends its health is 503, so it still counts as a
lost disk. The row `vault/p/newcomer` carries this over a restart. 0.7.0 ignores it, and copies first.

That left 11.5 s, of which 10 were the ledger's: the two survivors are no quorum there either, so a cold ballot waited
out `grace_s`. The grace is a margin that adds nothing to the proof, so a process that has kept its seat through the
amendment now waits 2 s. The script then took 8 s on a busy machine, and its control 2 s.

**Weighed.** Calling the newcomer healthy at once, as the tester's first test asked, would let operators replace the only
two disks that hold the history. Holding up the adoption does not help if the replica dies just after it. Leaving the
rest to the background repair would wait for every blob, even after the dead replica has returned. An old replica with a
lost disk still copies before it votes.

**Cost and what remains.** The newcomer still reads the ledger and every record before it votes. A history that is
larger than its disk must be archived there as it arrives.

**Tests.** `Growth.*` in the store's simulator, and `tests/ledger/test_growth_with_a_history.py`. That test had raced a
slow link. It now holds the copying up with archives that are out of reach, and demands a published snapshot.
