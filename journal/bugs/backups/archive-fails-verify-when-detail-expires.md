# `verify` failed a sound archive whose detail had expired during the run

Bug `archive-fails-verify-when-detail-expires`, found by a model tester of the operator's tools.

**How it showed.** A solution's detail expired while `archive` ran. `verify --data` then said that the archive lacked detail which had not expired. Nothing was lost.

**Cause.** The rows are copied first, and the blob had gone when its turn came.

**Fix.** A run that misses a blob for that reason copies the rows again at its end.

**Cost.** One read of a local row for each blob that an earlier run has moved, and at times a second copy of the rows. A run that is killed before that leaves the false alarm until the next.

**Test.** `tests/cli/test_backups_and_archives.py`, which failed without the fix.
