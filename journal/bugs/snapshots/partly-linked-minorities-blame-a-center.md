# Partly linked minorities get a center blamed

`partly-linked-minorities-blame-a-center` was found by a model developer in the simulator, while fixing
[a minority's return](healed-minority-gets-healthy-centers-blamed.md). It has not been tried with processes.

**How it showed.** Of 22 centers with three replicas, one did not submit. Replica 0 of each center reached only one
replica of center 3. The refusal named center 3 too.

**Cause.** In a crowd, one replica of each of seven centers surveys for all. It asks its siblings about a center, and steps
aside, only if it reaches none of that center's replicas.

**What failed.** With two surveyors in each of those centers, the returning minorities blamed nobody. But a refusal among
210 replicas took 23,102 probes, where 14,700 are allowed, and one seed of `Rush` no longer published its newest snapshot.
Not tried: a surveyor could have its siblings probe just the centers that it accuses.

**Test.** `OpenBug.DISABLED_MinoritiesThatReachPartOfACenterBlameNobody`, which `tests/round/test_open_bugs.py` runs.

**Since then,** what was left open here has been [settled](../../decisions/snapshots/a-centers-own-word-clears-it.md).
