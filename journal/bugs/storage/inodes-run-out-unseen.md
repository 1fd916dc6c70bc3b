# The disk ran out of inodes unseen

`inodes-run-out-unseen`. A model tester of the operator's tools found it.

**How it showed.** Sealing stopped with half of the bytes free, and `archive` could not make room.

**Cause.** The forecast followed only bytes, and `archive` made its link before it removed anything.

**Fix.** The forecast follows whichever runs out first, and `status` warns of the last 5% of the inodes. If the link
finds no room, it is made after the first batch of blobs has moved.

**Test.** `Forecast.ItFollowsTheInodesWhereTheyRunOutFirst`, and `tests/store/test_full_disks.py`.
