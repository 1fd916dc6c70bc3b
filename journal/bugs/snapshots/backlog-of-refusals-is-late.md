# A backlog of refusals came late

Bug `backlog-of-refusals-is-late` (K55), which the journal had on record and a model helper reproduced.

**How it showed.** Among centers 100 ms apart, 179 of 200 overdue snapshots were still `pending` 4 s after their deadline.

**Cause.** Each refusal took a slot, and so two round trips. A replica also waited its turn for only 8 at a time, and counted
those that it had proposed already.

**Fix.** Up to 256 refusals share a proposal, and fill a slot each once it is decided. One record for all would have
been simpler in the ledger, but an event's ID is its slot. No log may end inside such a run, or its replica would vote in a slot
that is decided. So the records are marked, and a fetch gives the run whole. Views are collected for 512 at a time.

**Cost.** A record has one more flag, which earlier versions would not heed. Thousands of refusals still take a few seconds for each 512.

**Tests.** `Backlogged.ManyRefusalsShareABallotAndAreHandedOutTogether`, `Deadline.IsKeptForHundredsOfSnapshotsAtOnce`,
`Storm.KeepsEveryPromise`, which must run that path, and the test in `tests/round/test_overload.py`.
