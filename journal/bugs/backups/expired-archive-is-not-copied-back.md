# What had expired in an archive was not brought back

`expired-archive-is-not-copied-back`. It was left of [a model tester's
find](size-limit-drops-archived-solutions-from-backups.md).

**How it showed.** A solution that one archive had saved from expiry was served and backed up, but gave 410 after a
restore. Replacing the archives in turn lost all outage detail that had expired in them.

**Cause.** No record named such a file, and restores, repairs and the garbage collector all go by the records.

**Fix.** A blob that expires in the replica's archive gets a reference of its own, marked `spared`. So it is checked,
copied back and kept like any other, and `archive` moves it out again. It is looked for when it expires, and in a slow
pass after each start and each change of the archive. A backup marks what the replica has not yet. If no replica has the
file, it expires after all.

**Weighed.** Taking back the record's expiry would make siblings without an archive hold it, past their limits. Merely
restoring the file fails a minute later, when the collector runs.

**Cost.** A lost archive's expired files fill the data folder until the next `archive`.
Release 0.7.0 sees only a reference,
so nothing is gated.

**Test.** `tests/store/test_replaced_archives.py`.
