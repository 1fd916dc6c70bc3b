# A replica whose disk hung was still asked to seal

Bug `hung-disk-keeps-the-seal`. A model that tested 0.9.0 found it.

**How it showed.** From 15 s after one disk of three had frozen, each snapshot took 6.2 s for 0.1 s, and one with less to spare was refused.

**Cause and fix.** As for [a long full disk](long-full-replica-passes-for-healthy.md). Here health did say so, but the replica stayed fit
for work. It waited for a confirmation that it could not hear, until the combiner called it stuck. It now steps aside, and tells all at once.
At first it only said so when probed, and each combiner lost half a second in finding out.

**Test.** `tests/store/test_disks_that_fall_behind.py`, where a library holds each sync.
