# A submission that was told "not saved" was published

`not-saved-submission-is-published`. A model tester of the core and the record found it.

**How it showed.** Two of three disks were full, and the answer was 507, "is not saved". Once there was room the
replicas confirmed it, and corrected readings got 409.

**Cause.** A vote stays when its write fails, and is written later. The message called the failure final.

**Fix.** The message was what was wrong. A vote cannot be taken back, since the replica with room may already have told
it to another, so no failed write is ever final. The 507 now says what the 503 does: it may still take effect, so send
the same again.

**Test.** `DeskTest.AFullDiskLeavesASubmissionInDoubtAndSaysSo`.
