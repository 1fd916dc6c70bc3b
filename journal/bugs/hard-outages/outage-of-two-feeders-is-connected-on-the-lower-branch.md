# The outage of two feeders was connected on the lower branch

Bug `outage-of-two-feeders-is-connected-on-the-lower-branch`, found by a model tester of the verdicts.

**How it showed.** One outage took the main lines of two compensated loads. It was `connected`, with no violation, at their lower roots.

**Cause.** The start of a curve took only the five signs, and its end then no test.

**Fix.** The start takes [the one test](../base-case/two-feeders-are-published-on-the-lower-branch.md), also where the owner judges alone. That left the outage `undetermined`.
So a curve that lies on the lower branch is now also followed by Newton's method from above, as a base case is, which finds the upper roots and their violations. Large networks leave that out.

**Test.** `TwinFeeders.AreNotLeftOnTheLowerBranchByTheOutageOfBothMainLines`.
