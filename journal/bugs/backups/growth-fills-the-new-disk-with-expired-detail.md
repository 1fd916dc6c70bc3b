# Expired detail fills a newcomer's disk

`growth-fills-the-new-disk-with-expired-detail`. Found by a model tester of the store.

**How it showed.** A lone replica had archived 3 MB of solutions, and 14 MB of detail that had expired there. A second
replica joined with a disk of 12 MB. Every submission got 507 until that one archived too.

**Cause.** The newcomer [copies that detail](grown-center-copies-no-expired-detail.md) into its data folder. It counts
toward no limit, and leaves no room for the writes that need this replica's vote.

**Fix.** A file that is only spared is fetched only while room is left for new solutions: as much as the present ones
take, up to 1 GiB. Without an archive, room is also left for all present solutions, which may have yet to be copied.
Meanwhile the replica votes and copies all else. Its health is 503 while too few others hold such a file.

**Weighed.** Treating the file as refused by a full disk would end each pass of copying before the solutions were
reached. A fixed margin would keep a small disk unhealthy for good.

**Cost.** The margin counts solutions before compression, and those already copied too. So a replica may ask for room or
an archive although all would just fit. That holds for the spared files of its own lost archive as well.

**Test.** `tests/store/test_detail_after_growth.py`.
