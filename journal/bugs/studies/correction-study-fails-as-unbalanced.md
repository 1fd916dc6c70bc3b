# A study that corrected a refused snapshot failed as unbalanced

`correction-study-fails-as-unbalanced`. A model tester of the studies found it while 0.8.0 was being made.

**How it showed.** Putting back the readings that had just been published was refused. So was the buyer's study of two
forecasts that balance.

**Cause.** [The bound on the slack](../security/studies-list-a-neighbours-units.md) compared a study only with itself
unchanged, which there has no solution or is out of balance.

**Fix.** A study that fails that comparison is compared with the latest solution's readings too. The asker has seen
those, so the bound gives away no more.

**Cost.** Such a study is solved up to three times.

**Test.** `tests/study/test_slack_bound.py`.
