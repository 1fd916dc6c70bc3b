# A start crawled beside a hanging disk

Bug `catch-up-crawls-beside-a-hanging-disk`, found by a model tester of the core.

**How it showed.** With one sibling's file system frozen, a starting replica copied 8 blobs every 2 s, and its center confirmed nothing meanwhile.

**Cause.** That sibling drops polls but still hands out blobs. Each blob made it look present again, so the start began anew and waited 2 s for its poll.

**Fix.** Its reply says that its disk hangs, and is no sign of life. It still hands out blobs, since it may have the only readable copy.
To count only answered polls would have made a sibling on a slow link look absent.

**Cost.** One field. The tester's case took 200 s, and now takes 3.4 s.

**Test.** `LostBlobs.AStartCopiesAtFullPaceFromASiblingWhoseDiskHangs`.
