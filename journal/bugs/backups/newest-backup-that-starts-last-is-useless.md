# The newest backup was useless if it started last

`newest-backup-that-starts-last-is-useless`. A model tester found it while 0.8.0 was being made.

**How it showed.** Every center restored. Two went on after the grace, and the third then had a different history.

**Cause.** A restored disk counted in a cold start as one that had forgotten nothing.

**Fix.** `restore` marks the folder until it has served. Such a disk counts only once every center answers, or after
`recover --accept-loss`.

**Cost.** If a center is gone for good after such a restore, the others must run `recover`.

**What remains.** A center that has a dead replica must then run `recover` too.

**Test.** `tests/store/test_restoring_every_center.py`.
