# Full disk hides a flawed submission

The history checker found it in one run of three: a submission for an unknown model got 507 at a full disk, in place of
its 400. The cure of `crash-leaves-a-change-out-of-the-audit-log` had caused it.

**Cause.** A call whose audit entry found no room was refused before its input was read.

**Fix.** A snapshot or model is then checked, and gets 507 if it is sound. Leaving that refusal to the store
[was wrong](../security/full-disks-change-the-newest-model-unlogged.md).

**Test.** `tests/store/test_full_disks.py`.
