# Expired detail fills a newcomer's disk

> Open. It is copied to the last free byte.

Found by a model tester of the store.

**How it showed.** A lone replica had archived 3 MB of solutions, and 14 MB of detail that had expired there. A second
replica joined with a disk of 12 MB. Every submission got 507 until that one archived too.

**Cause.** The newcomer [copies that detail](grown-center-copies-no-expired-detail.md) into its data folder. It counts
toward no limit, and leaves no room for the writes that need this replica's vote.

**Test.** `tests/store/test_detail_after_growth.py`.
