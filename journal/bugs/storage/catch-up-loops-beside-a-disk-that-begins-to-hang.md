# A start went round in circles beside a disk that had just begun to hang

Bug `catch-up-loops-beside-a-disk-that-begins-to-hang`, found by a model tester of the core. It is what was left of
[an earlier one](catch-up-crawls-beside-a-hanging-disk.md).

**How it showed.** One replica's file system froze just before an amendment, under a snapshot every second. Its siblings were not healthy for 15 s, and
seven snapshots were refused.

**Cause.** The frozen replica answers no poll, but hands out new submissions from memory, and says that it hangs only after 15 s. Each blob made it look
present, so the start began anew and waited 2 s for its poll. By then there was another submission to copy.

**Fix.** A start begins anew for a sibling that it had left out only once that has answered a poll. The proof never rested on that sibling, so to go on without it
is as if it had returned a moment later. A polled sibling that falls silent or restarts still makes it begin anew.

**Dropped on paper.** To say "hangs" after 2 s would make readers give up on a sibling whose disk is merely slow.

**Cost.** On a slow link a start may copy a few more blobs before it sees that a silent sibling is back.

**Test.** `LostBlobs.AStartEndsUnderLoadBesideADiskThatHasJustBegunToHang`.
