# A replica that had missed solutions estimated with an outdated equivalent

`estimate-takes-an-outdated-equivalent`. A model that tested 0.9.0 found it.

**How it showed.** A replica was paused for three solutions, and a neighbour then went down. Once it woke, every estimate gave
113 MVA for a true 450, with no caution.

**Cause.** A saved equivalent was checked against the latest solution, and the one in memory was not.

**Fix.** [The equivalent is sealed with the solution](../../decisions/snapshots/the-equivalent-is-part-of-the-solution.md). An estimate names that solution, and
all who take part must have it as their latest. Nothing older is given from memory either.

**Test.** `TakesNoOutdatedEquivalentFromAReplicaThatMissedSolutions` in `tests/study/advisory_test.cpp`.
