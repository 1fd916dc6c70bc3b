# The dry run called a backup site in step that was cut off

Bug `dry-run-at-a-cut-off-backup-says-in-step`. A model that tested 0.9.0 found it.

**How it showed.** It lacked three solutions and a model, and the dry run passed for as long as the cut lasted.

**Cause.** It judged by its own ledger, which had heard nothing.

**Fix.** A quorum of seated replicas must confirm its position first. Otherwise the answer is 503. See [the decision](../../decisions/storage/nothing-is-lost-needs-proof.md).

**Test.** `DryRun.IsRefusedAtABackupSiteThatIsCutOff` in `tests/round/site_takeover_test.cpp`.
