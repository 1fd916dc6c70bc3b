# An empty disk copies the detail of erased solutions

> Open. A lone replica's notes outlive the solutions.

Found by a model tester of the store.

**How it showed.** A lone replica had detail that had expired in its archive, and its center grew to three. The two
newcomers erased the solution. One was then emptied, and copied that detail into its data folder, where no limit reaches it.

**Cause.** A spared file is let go only when its record changes from kept to erased. A new disk first sees the record as
erased, and [the note](grown-center-copies-no-expired-detail.md) asks for the file all the same.

**Test.** `tests/store/test_detail_after_growth.py`.
