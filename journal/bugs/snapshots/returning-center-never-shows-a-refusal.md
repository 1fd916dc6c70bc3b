# A center that had been away never showed a refusal

Bug `returning-center-never-shows-a-refusal`, found by CI while 0.8.0 was being made.

**How it showed.** `test_one_old_disk_does_not_fork_the_ledger` got 503 for a refused snapshot, for two minutes.

**Cause.** [A refusal is shown](refusal-is-pending-at-a-sibling.md) once most siblings know of it, and they looked only in
their stores. Those are not told of what the ledger learns during a start, nor on full disks, unless they hold a submission.

**Fix.** A sibling also looks in its ledger.

**Test.** `tests/round/test_parted_refusals.py`.
