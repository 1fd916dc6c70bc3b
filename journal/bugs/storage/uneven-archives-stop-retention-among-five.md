# Uneven archives stopped retention among five replicas

`uneven-archives-stop-retention-among-five`. A model tester of the operator's tools found it while 0.8.0 was being made.

**How it showed.** With archives that ended in three places, nothing was erased.

**Cause.** Each replica moved on to the lowest solution that any sibling named, and a sibling at the same place held it
there.

**Fix.** All move on to the first solution that a majority has not archived.

**Test.** `tests/store/test_archives_of_five_replicas.py`.
