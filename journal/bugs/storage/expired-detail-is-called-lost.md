# Expired detail was called lost while siblings started

Bug `expired-detail-is-called-lost`. A model that tested 0.9.0 found it.

**How it showed.** While two of three replicas restarted, the third answered reads of expired outage detail with "lost at every replica",
and told the operator to fetch a backup. Before and after, it gave 410.

**Cause.** An expiry needs the word of a healthy majority. A starting sibling gives none, but did count as one that lacks the file. So
"not shown to have expired" was taken for "shown not to have".

**Fix.** No file is lost while this replica or a sibling has it marked as expired, unless it is spared. The read then gets the usual 503
for want of siblings. That also covers whole solutions, studies, repairs, and a replica that has yet to hear of the expiry.

**Test.** `tests/store/test_reads_of_expired_files.py`.
