# Skipped IDs hold back a complete snapshot

Bug `skipped-ids-hold-back-a-complete-snapshot`, which d5bddda6 caused. Found by a model tester of rushes in large federations.

While 18 centers solved one snapshot, all submitted the next, and then a burst of IDs that each lacked one center. The
complete one was published after 8 s of a deadline of 10, against 1 s before announcements were withheld. A larger grid
was refused as `late`.

`release_highest` frees one ID in each tenth of the deadline, from the top. `release_common` stops at the highest ID
that all have reached, though one has skipped it. So the complete snapshot waits for the last call.

**Fix.** Once one release has been awaited in vain, every withheld ID that is not stale is released.

**Cost.** That snapshot still waits a tenth of its deadline, and such a burst is announced whole.

The test is `Withholding.EndsSoonForACompleteSnapshotBelowSkippedIds`. [An early feed](early-feed-holds-back-a-complete-snapshot.md)
showed that stale IDs must be released too.
