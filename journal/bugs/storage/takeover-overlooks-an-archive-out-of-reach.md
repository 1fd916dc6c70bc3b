# A takeover overlooked that the backup replica's archive was out of reach

Bug `takeover-overlooks-an-archive-out-of-reach`. A model that tested 0.9.0 found it.

**How it showed.** It said that nothing was lost, and seven of eight solutions then gave 503 everywhere.

**Cause.** It went by the index, in which an archived file is held.

**Fix.** The assessment asks the archive itself. The replica's own watch would do only 6 s after a share has begun to hang.
See [the decision](../../decisions/storage/nothing-is-lost-needs-proof.md).

**Test.** `test_an_archive_out_of_reach_is_a_loss` in `tests/cluster/test_what_a_takeover_keeps.py`.
