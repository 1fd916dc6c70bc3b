# The standbys filled their disks with history, and no center could publish

Bug `takeover-fills-the-standbys-and-stops-all`. A model that tested 0.9.0 found it.

**How it showed.** The history had outgrown the data disks, and was archived. Seconds after a takeover both standbys were full, and every
snapshot was refused.

**Cause.** Only the copying of expired detail left room. A full newcomer is a minority after a growth, but not after a takeover.

**Fix.** A disk copies what was decided before it came only while 1 GiB stays free, or a third of a small disk.
Its health then asks for room. See [the decision](../../decisions/storage/new-disks-decide-nothing.md).

**Test.** `test_standbys_leave_room_for_new_solutions_and_the_only_copy_is_named` in `tests/cluster/test_what_a_takeover_keeps.py`.
