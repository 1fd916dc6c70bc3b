# The dry run counted standbys that could not start

Bug `dry-run-passes-a-standby-that-cannot-start`. A model that tested 0.9.0 found it.

**How it showed.** Standbys without the active protocol, or with a read-only disk, ended only after the primary site had been shut out.

**Cause.** Whoever polled was counted.

**Fix.** The poll names the protocol, and one that is too old gets 410 and ends. A standby of 0.9.0 names none. Before each poll a
standby checks that it could write its data folder.

**Left out.** It does not check its ports, which the primary may hold where both share a machine.

**Test.** `test_a_standby_that_could_not_serve_ends_and_does_not_count` in `tests/cluster/test_what_a_takeover_keeps.py`.
