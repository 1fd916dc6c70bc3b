# A killed replica changes a verdict

`killed-replica-changes-a-verdict`, found by a model that killed replicas in long searches.

**How it showed.** In `case_ACTIVSg2000` with narrow ranges, one large center lies beside two small ones that own four busbar faults.
When the large center's busiest replica was killed in mid-search, one or two faults that are otherwise `solved` were `undetermined`, after 4 of 14 kills.

**Cause.** That of [`other-outages-change-a-verdict`](other-outages-change-a-verdict.md). The first replica had factored some points afresh, and the sibling that followed the whole path had not.
So it failed on moves that the first had passed.

**Fix.** The same: a point depends on its path's moves alone.

**Test.** `Paths.AMoveHasOneAnswerWhateverWasAskedMeanwhile` shows the cause. No test of the repository kills a replica in so long a search.
