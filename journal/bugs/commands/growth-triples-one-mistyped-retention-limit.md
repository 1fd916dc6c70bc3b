# Growth made a majority of one mistyped limit

`growth-triples-one-mistyped-retention-limit`. A model tester of the operator's tools found it.

**How it showed.** Replica 0 alone had a tiny `solution_gb`. After growth from three to five, 7 of 8 solutions were
erased.

**Cause.** `place` copied the retention of the first settings file in the operator's folder.

**Fix.** It takes, for each setting, the value of over half of the siblings, or refuses. `GET /v1/charter` tells what a
replica runs with, and that counts before the operator's copy. `pack` refuses a copy whose limit on solutions is lower
than most running siblings'.

**Cost.** A limit can no longer be lowered by packing anew while the siblings run.

**What remains.** Replicas of 0.7.0, and those that are down, are judged by their files.

**Test.** `tests/cli/test_growth.py`.
