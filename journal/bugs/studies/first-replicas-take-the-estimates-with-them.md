# Among over 16 centers, the first replicas took all estimates with them

`first-replicas-take-the-estimates-with-them`. A model that tested 0.9.0 found it.

**How it showed.** Of 17 members one was down, and each other lost its first replica. Every estimate then failed as `no_equivalent`.

**Cause.** Among many centers only a replica with a batch fetches equivalents, and only it saved them.

**Fix.** [The equivalent is sealed with the solution](../../decisions/snapshots/the-equivalent-is-part-of-the-solution.md), and so is on a majority of each keeper.

**Test.** `OutlastsTheFirstReplicasOfManyCenters` in `tests/study/advisory_test.cpp`.
