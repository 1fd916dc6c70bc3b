# Retention could not free a full disk

`retention-cannot-free-a-full-disk`. A model tester of the core found it.

**How it showed.** Once a center's disks had been full for 60 snapshots, nothing was erased when its detail came due. With a
new limit and a restart, as the guide says, no replica became healthy.

**Cause.** A file is erased only after a row that says so is synced, and a start syncs rows too. Both needed room.

**Fix.** The rows have [a reserve](full-disks-take-latest-away.md), with the cost and the limits given there.

**Not cured.** The first test left one sibling with room. That one kept the refused submissions, and a full replica that
restarted waited for room to copy them, since it cannot know that it never held them. Letting it go without would
risk a confirmed submission, so there room must be made first, as by `archive`.

**Test.** `test_on_a_small_disk[a_retention_limit_frees_disks_that_have_long_been_full]`.
