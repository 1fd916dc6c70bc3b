# After a rollback, expired detail is missed

`rollback-misses-expired-detail`. A model noted it while [erasing such detail](expired-detail-outlasts-every-limit.md). It ended with protocol 8, in 0.9.0.

**How it shows.** Detail expires in an archive, the replica goes back to 0.7.0, and the last copy is lost. That release
answers 503 in place of 410, until the replica is upgraded again.

**Cause.** [A spared blob](expired-archive-is-not-copied-back.md) has a reference, so 0.7.0 takes it for a needed one.

**Why no row cures it.** Release 0.7.0 knows two states. With a reference, it keeps the file and answers 503 for its loss.
With none it answers 410, but its collector erases the file from the data folder, where the last copy may lie after an
archive was replaced. The row is written before anybody knows which will happen, and a wrong status is the lesser harm.

**Both rows, tried on 0.7.0.** Three replicas archived a solution, and its detail expired. For rows without a reference it
expired under 0.7.0, and for rows with one under 0.8.0. All then ran 0.7.0, and their archives were given up in turn.

| Row | After the archives were given up in turn | After the last copy is lost |
|---|---|---|
| No reference | 410 at all three: the detail is gone | 410 |
| A reference | 200 at all three | 503 |

So it is no cure either to take the reference only once the file leaves the archive. Release 0.7.0 copies a file back only
if it has a reference, and says 410 only if it has none. Each row that gives the right status loses the detail.

**Test.** `tests/cluster/test_expired_detail_after_a_rollback.py`, which is expected to fail.
