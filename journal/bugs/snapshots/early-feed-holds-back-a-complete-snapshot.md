# An early feed holds back a complete snapshot

`early-feed-holds-back-a-complete-snapshot` was found by a model tester of the core. It is what the fix of
[skipped IDs](skipped-ids-hold-back-a-complete-snapshot.md) left.

**How it showed.** 18 centers, 300 ms apart, had a deadline of 15 s. One sent IDs 1 to 14 just before the rest, who sent
1 and then a burst in which only 2 was complete. It was refused as `late`, twice in two tries. It was published if no
center was early, and among 16 centers.

**Cause.** The early center has nothing in hand, so it announces every ID. A tenth of the deadline later all are stale,
and `release_all_fresh` and `release_common` pass over them. `release_highest` then frees one ID in each tenth.

**Fix.** Once a release has been awaited in vain and nothing is solvable, the stale IDs are released too.

**Cost.** The complete snapshot still waits a tenth of its deadline. After such a wait an older ID may be pinned first.

**Test.** `Withholding.EndsSoonForACompleteSnapshotBelowSkippedIds`, with and without an early feed. It replaces two tests
with processes. One could pass without its fix, because a first solution may activate a protocol version, which announces
every ID anew. Both kept a snapshot in hand by pausing centers, which now
[ends the withholding](../studies/advisory-waits-behind-a-stuck-snapshot.md).
