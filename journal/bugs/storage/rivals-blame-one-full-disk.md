# Rival submissions got 507 beside one full disk

Bug `rivals-blame-one-full-disk`, a lead of a model tester of the core, which a model helper reproduced.

**How it showed.** Two contents for one ID split two replicas while the third's disk was full. One client or both got 507, though the
two settled it a moment later. A full minority is promised to refuse nothing.

**Cause.** A write whose replies decided nothing was called `disk_full` if any of them said so, and that counted as final.

**Fix.** It is `disk_full` only if no reply speaks of a rival, or if the full disks alone leave no majority. Otherwise the votes are
asked for again, as beside a replica that abstains. That now also holds for a vote against that cannot change, since the
writer's own still may.

**Cost.** Where faults pin the votes on both sides, the client waits 5 s for its 503. It had a 507 or 503 at once.

**Tests.** `Rivals.OneIsTakenWhileTheThirdReplicasDiskIsFull`, `.OneIsTakenWhileTheThirdReplicaHasNoRoomForBlobs` and
`tests/store/test_rival_submissions.py`, which gave 200 and 507.
