# Expired detail takes the room of newer detail

> Fixed. A newcomer left room for solutions, but not for the detail that its limits still allow.

`expired-detail-takes-the-room-of-newer-detail`. Found by a model tester of the whole system, in the last record of 0.8.0.

**How it showed.** A lone replica had 14 MB of expired detail in its archive, and its limit on detail had been raised.
A newcomer with a disk of 20 MB copied it all, and was healthy with 2.7 MB free. The seventh snapshot after that filled
the disk and was refused as `late`, in three runs of three. Without the archive, 20 of 20 were published and 6.8 MB stayed
free. With the detail already at its limit, the newcomer copied what had not expired first, and kept its room.

**Cause.** `BlobIndex::must_wait_for_room` reckons the room to leave from the size of the solutions alone. A copy of
expired detail is not given up when newer detail needs its room.

**Why the copying stays.** The bug needs a disk smaller than the limits plus the expired detail, and it loses nothing.
Without the copying, one disk's failure loses that detail.

**Cure.** It also leaves what detail will grow by, at its pace so far, until it meets either limit. Leaving all of
`detail_gb` was the first idea. But where the limit on age binds first, a disk under 8 GB would then never copy any.

**Test.** `tests/store/test_room_for_detail_after_growth.py`.
