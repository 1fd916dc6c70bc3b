# An incomplete snapshot was pending again after a restart

`incomplete-is-pending-again-after-a-restart`, found by a model tester of the core.

**How it showed.** A center had refused a snapshot alone. Its replicas restarted as the others returned, and called it `pending` for 1 to 4 s, until
the ledger decided. It was never published.

**Cause.** The mark `refused` was on the disks, but only a run that had written it itself showed it.

**Fix.** A round reads the mark as it opens. Only the answers change, and not how the snapshot is brought to its end.

**The same mistake elsewhere.** A start opens no round for a snapshot that the center never submitted, so that one became 404. The desk now looks for
the mark before it says so. Nothing remembers whom the center had missed, so it then names every center.

**What is left.** The mark counts as confirmed a few milliseconds before that news is synced. A power cut of the whole center just then still forgets it.
That is [open](lone-refusal-is-pending-again.md).

**Cost.** One row is read for each round, and for each question about an unknown snapshot.

**Test.** `tests/round/test_refusals.py`. Both cases failed without the fix.
