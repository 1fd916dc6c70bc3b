# A takeover's time grows with the history

Bug `takeover-time-grows-with-the-history`. A model that tested 0.9.0 found it. **It is still open.**

**How it showed.** With 260,000 entries in the audit log, the center served 34 and 38 s after the takeover, against 12 s with a short log.

**Cause.** A standby reads every record and note before it votes, and began only after the 13 s in which the old leases run out.

**What was done.** The backup replica now answers a standby's polls during that wait. It stops each reading one change short of the end, so no
standby can serve early. The same case then took 28 s, in one run on four busy cores. That is about 10,000 entries a second.

**What was not tried.** To copy the audit log after serving needs a second cursor, and a standby that says that its log is incomplete, to readers
and to the next new disk. It would still leave a record for each snapshot, and the ledger. Standbys that follow while they wait would end the
growth, and the window with one copy too.

**Tests.** `Standbys.ReadTheHistoryWhileTheyWaitForTheOldLeases`, and the expected failure
`test_a_takeover_does_not_wait_for_the_audit_log_to_be_copied`.
