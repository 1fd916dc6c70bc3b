# A lone refusal was late behind paused hubs

Bug `lone-refusal-is-late-behind-paused-hubs`, seen once by a model tester of the fixes to hubs and refusals.

**How it showed.** A hub's center and another were paused 0.6 s before the deadline. The third refused alone, and its reason
changed between `unreachable` and `late`. The simulator repeated it at the seventh seed.

**Cause.** The reason was worked out at each read from the list of missing centers. That is empty while failing hubs may explain
every silence. The center then also told the ledger that it had given no reason.

**Fix.** A center refuses alone only without a quorum, so its reason is `unreachable` unless the snapshot is superseded.

**Cost.** Until direct links have been tried, such a refusal may name nobody.

**Test.** `FailingHubs.LeaveALoneRefusalItsReason`.
