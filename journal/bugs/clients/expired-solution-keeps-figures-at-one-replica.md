# An expired solution kept its figures at one replica

`expired-solution-keeps-figures-at-one-replica`, found by a model tester of studies and alarms.

**How it showed.** Expired solutions keep their figures in history and trends at a replica that had read them, but not at its siblings.

**Cause.** Summaries and profiles were answered from memory.

**Fix.** The store is asked first whether the solution, or the one that it was compared with, has expired.

**Test.** `tests/api/test_past_solutions.py`, which fails with 0.7.0.
