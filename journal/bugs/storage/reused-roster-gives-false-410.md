# A reused roster gave a false 410

`reused-roster-gives-false-410`. A model tester of the core's protocols found it.

**How it showed.** A replica that had missed the latest seal, and then lost its siblings, called that solution expired. It
shared its roster with older solutions that had expired.

**Cause.** The replica's own mark on the blob stood when nobody answered. A sibling's plain refusal, as while it is still
copying, also counted towards the majority that ended the search.

**Fix.** A blob has expired only if a majority of the replicas, all caught up, have no record that refers to it. A newer
solution's record is on a majority, so one of them would.

**Cost.** A replica without a majority gives 503 for a solution that has expired.

**Tests.** `ReusedBlob.*`.
