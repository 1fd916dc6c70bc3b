# After a batch of studies, an estimate left out every healthy neighbour

`own-studies-get-healthy-centers-estimated`. A model that tested 0.9.0 found it.

**How it showed.** A user ran 121 studies, and a neighbour went down. The estimate failed as `rate_limited`, and was repeated
without one healthy center after another. It missed 655 MVA on a line of 300.

**Cause.** Automatic estimates were counted against the users' quota.

**Fix.** They are counted apart. A center whose `studies_per_minute` is below the rate of the snapshots themselves is still
done without, and named as absent.

**Test.** `DoesWithoutNoCenterWhoseLimitTheUsersStudiesHaveReached` in `tests/study/advisory_test.cpp`.
