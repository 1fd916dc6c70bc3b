# A center that failed just after the activation left the others without estimates

`no-estimate-after-the-activation`. A model that tested 0.9.0 found it.

**How it showed.** One center went down 2 s after the upgrade to 0.9.0 took effect. Each estimate failed as `no_equivalent`
until it returned.

**Cause.** The equivalents were in memory, which the hand-back ends. 0.9.0 saves them 250 ms after a solution and parts
250 ms after an activation or amendment, which leaves a race.

**Fix.** [The equivalent is sealed with the solution](../../decisions/snapshots/the-equivalent-is-part-of-the-solution.md), so no restart loses it. The rows that
0.9.0 wrote are read until the next solution.

**Test.** `UsesNoEquivalentFromAnEarlierAbsence` in `tests/study/advisory_test.cpp` restarts all keepers straight after a solution. It used to
expect `no_equivalent` there.
