# An empty disk copies the detail of erased solutions

`erased-solutions-detail-returns-for-good`. Found by a model tester of the store.

**How it showed.** A lone replica had detail that had expired in its archive, and its center grew to three. The two
newcomers erased the solution. One was then emptied, and copied that detail into its data folder, where no limit reaches it.

**Cause.** A spared file is let go only when its record changes from kept to erased. A new disk first sees the record as
erased, and [the note](grown-center-copies-no-expired-detail.md) asks for the file all the same.

**Fix.** A record that is first seen as erased lets its spared files go too. A sibling's log gives notes and erasures in
the order in which they happened, so the new disk ends as the old one did. What its own archive has is spared again.

**Weighed.** A mark on each erased file would not depend on that order. But it changes a stored form, and would also
drop a solution that was spared after its erasure, which an archive still serves.

**Test.** `tests/store/test_detail_after_growth.py`.
