# Expired detail outlasted every limit

`expired-detail-outlasts-every-limit`. A model tester of the services and the operator's tools found it.

**How it showed.** Once the archives were given up, the detail that had expired in them stayed in the data folders, even
after its solution was erased. Small disks filled, and every submission got 507.

**Cause.** [A spared blob](expired-archive-is-not-copied-back.md) has a reference that no record owns, so no expiry
released it.

**Fix.** Erasing a solution releases its spared blobs. Those that lie in an archive are spared again. And a replica
without room for them is [not healthy](healthy-without-the-last-expired-copy.md), so the next archive is not given up.

**Weighed.** Counting them toward `detail_hours` would erase them as they arrive, and bring back the loss that sparing
cured.

**Rolling back.** Release 0.7.0 takes a spared blob for a needed one. If it loses the last copy, it reports a lost file,
and answers 503 in place of 410.

**Test.** `tests/store/test_retention_after_archives.py`.
