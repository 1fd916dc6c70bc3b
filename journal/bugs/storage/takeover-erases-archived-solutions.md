# A takeover erased archived solutions

Bug `takeover-erases-archived-solutions`. A model that tested 0.9.0 found it.

**How it showed.** A center had a limit on solutions, and archived at every replica. Seconds after a takeover that lost nothing, the standbys
erased 8 of 24 solutions.

**Cause.** A replica spared only what its own archive had, and two standbys without one are a majority.

**Fix.** A note tells how far any replica has archived. A disk reads it once, when it first catches up, and counts those
solutions as archived for good. See [the decision](../../decisions/storage/new-disks-decide-nothing.md).

**Cost.** One note, and one row on each disk. No limit erases what a disk has inherited as archived.

**Test.** `test_machines_without_archives_keep_what_was_archived_after_a_takeover_and_going_back` in
`tests/cluster/test_what_a_takeover_keeps.py`.
