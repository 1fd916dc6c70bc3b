# A second submission after a restore held up later snapshots

Bug `resubmission-after-a-restore-holds-up-later-snapshots`. A model that tested 0.9.0 found it.

**How it showed.** A center submitted a snapshot, lost its disks, restored, and submitted other readings under that ID. The snapshot stayed
pending until its deadline, and the next one waited behind it for 34 s.

**Cause.** The others kept that center's first announcement. So the centers had different pins and answered no exchange, while the snapshot
looked complete, and kept the turn.

**Fix.** A replica that has heard two submissions of one center has all give that snapshot up as soon as a higher one is complete. It ends
`superseded`, or `late` if none follows.

**Weighed.** To solve the second submission, all would have to know which is the second, and a delayed first one could undo that.

**Test.** `tests/round/test_second_submissions.py`.
