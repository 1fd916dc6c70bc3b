# One outage took gigabytes among many centers

`one-outage-takes-gigabytes-among-many-centers`, which a model that tested 0.9.0 found, and `memory-of-many-ties-is-barely-bounded`.

**How it showed.** In 40 centers, one outage of a strained `case1951rte` took its owner to 3.2 GB within the deadline, and ended `undetermined`. Version 0.8.0 said `collapse` in 0.11 GB.

**Cause.** Every area sent an update of full rank, so each point had a dense matrix over all their directions, far larger than a fresh reduction. Searches kept hundreds of such points. Tasks were admitted by an estimate
of five Jacobians each, and nothing held them back once they ran.

**Fix.** Such updates are reduced afresh, a process keeps only the reductions that it last used, and hard tasks take turns once memory is short.
[The decision](../../decisions/runtime/reductions-that-can-be-made-again.md) has the figures, and the cure that failed.

**Cost.** The outage is a `collapse` again, but takes 14 s and 0.7 GB, where 0.8.0 took 4 s. The searches that 0.9.0 added are all still made.

**Tests.** `tests/solver/search_memory_test.cpp`, and `BackPressure.WhenMemoryRunsShortThoseUnderWayTakeTurns`.
