# Standbys erased by a limit that had been lifted

Bug `standbys-erase-by-an-old-limit`. A model that tested 0.9.0 found it.

**How it showed.** Standbys were packed, and the limit was lifted afterwards. After a takeover, 16 of 24 solutions gave 410 at every replica.

**Cause.** Two standbys are the majority that agrees on an erasure, and nobody edits a waiting standby's settings.

**Fix.** A standby only seconds. An erasure needs a majority, and in it one replica that is no standby. See
[the decision](../../decisions/storage/new-disks-decide-nothing.md).

**Cost.** While only standbys run, nothing is erased.

**Test.** `test_standbys_do_not_erase_by_a_limit_that_was_lifted_after_they_were_packed` in `tests/cluster/test_what_a_takeover_keeps.py`.
