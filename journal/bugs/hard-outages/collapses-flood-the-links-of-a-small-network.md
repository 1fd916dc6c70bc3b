# Nothing bounded the work of a snapshot's hard outages

Bug `collapses-flood-the-links-of-a-small-network` (K42, K43), from the project's own record of misses. A model showed it on real processes.

## How it showed

Each collapse of `case300` in five areas sent about 10 MB, and its 54 sent 561 MB. In a random network of 300 buses, one sent 160 MB.

## The cause

Budgets counted exchanges in a row, but the two searches at a nose ask up to 16 and several dozen questions in each exchange. At a true nose
neither ends by itself. Small networks had no limit on bytes, and no sum was kept over outages.

## The fix

- Every question is charged its bytes and an estimate of its CPU time (`continuation/work_budget.hpp`).
- Each of the two searches has a fixed extent, in buses moved. Networks of a few dozen buses run out of exchanges first, as before.
  An extent of 3 MB was tried first. It lost roots in three kept cases, since a tiny network cut six ways sends as much in a question as `case300`.
- One outage has a bound, and so have all that a replica conducts in a snapshot. An outage that either denies a question is `undetermined`.
- What follows an outage's first 40 questions has a tighter bound, so that searches cannot starve the outages that need a few.

| Considered | Why not |
|---|---|
| Ending the outages by the clock, shortly before the deadline | A paused or slow replica would change verdicts |
| A share of the bound for each batch | Hard outages gather in a few batches, so most of it would go unused |
| Pruning the search of limit states by distance | In about 450 searches that succeeded, a fifth passed states over 0.15 pu away, and one took 135 trials |

## What it does not do

The bound is sized for the default deadline, and knows neither the machine nor the links. The tighter one fits 4 cores and 100 Mbit/s. The whole one
needs about 12 cores. If many replicas share one machine, each has a bound of its own.

## Cost

`case300` now sends under 6 MB for a collapse, with the same verdicts.

## Tests

`tests/round/test_distant_searches.py`, `HardOutages.ThatTheSnapshotsBoundCutsShortAreUndetermined` and
`Budget.ACoordinatorStopsAtTheSnapshotsBytesAndStillConcludes`.
