# An audit entry without room stopped a center's next start

`unsaved-audit-entry-stops-a-centers-start`. A model tester of the operator's tools found it while 0.8.0 was being made.

**How it showed.** Replicas that stopped while an entry waited for room never became healthy again.

**Cause.** The log's head had been saved and its last row had not, so the siblings asked for that row for ever.

**Fix.** An empty page ends at the head. That also mends disks and backups which have the gap already.

**Test.** `tests/store/test_calls_on_full_disks.py`.
