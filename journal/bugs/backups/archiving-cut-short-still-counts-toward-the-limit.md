# An archiving that was cut short still counted toward the limit

`archiving-cut-short-still-counts-toward-the-limit`. A model tester of the operator's tools found it while 0.8.0 was
being made.

**How it showed.** The archive's disk filled after the first batch. The oldest solution was then erased, though the data
folder was within its limit.

**Cause.** `archive` moved the newest first, and retention passes over archived solutions only from the oldest on.

**Fix.** It moves the oldest first.

**Test.** `tests/store/test_archiving_cut_short.py`.
