# Readings that are only somewhat too heavy are refused as `late`

Open bug `heavy-readings-end-as-late`. It is what remains of [a find](impossible-readings-end-as-late.md) by a model tester of the whole cluster.

**How it shows.** With 300 ms between centers, ten times one center's reactive load ends as `late`. The search for a solution takes over 100 exchanges.

**What was tried.** Ending every such search by the clock cured it, but [called solvable networks unsolvable](../base-case/haste-publishes-a-solvable-island-as-unsolved.md), and was undone. `late` claims nothing.

[Running the later searches beside the first](../base-case/unsolvable-minor-island-refuses-the-snapshot.md) took the test's case from 260 exchanges to 190, and 90 would fit. The direct start and the fallback
alone are 131, and a shorter fallback was not tried, since it would refuse cases that it now solves. A minor island with no solution delays its snapshot in the same way.

**Test.** `tests/round/test_distant_searches.py`, which is expected to fail.

**More searches side by side** were built, with the fallback's draws three times as wide. The minor islands in the fourth snapshots of `faults-65k` and `strained-62k` then took 100 and 69 exchanges,
for 220 and 131; 0.6.0 takes 105 and 54. No verdict changed in 8,600 random networks. But two tests of the privacy audit failed, for a reason not found, so it was not kept.
