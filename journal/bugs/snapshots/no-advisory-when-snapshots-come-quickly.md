# No advisory study came when snapshots came quickly

Bug `no-advisory-when-snapshots-come-quickly`, found by a model tester of the record of clients' requests.

**How it showed.** With ten snapshots in one deadline and one feed stopped, 16 were refused and none was estimated.

**Cause.** Only the eight highest pending IDs were watched, so each was dropped before it was due.

**Fix.** All are watched, and the limit applies to those that are due at once. Those that lack the fewest centers go
first, so stray IDs push nothing out.

**Test.** `Advisory.FollowsEachRefusalThoughManySnapshotsArePendingAndSomeAreStrays`.
