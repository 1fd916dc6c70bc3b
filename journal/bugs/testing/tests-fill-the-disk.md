# The tests filled the disk

`tests-fill-the-disk`. A run of CI found it: 28 tests ended with "No space left on device", on a commit that had just passed.

**Cause.** Every test kept its federation's folders, 13 GB in all, and pytest keeps the last three runs. Two earlier runs lay on the disk, beside other scratch files.
The replicas themselves behaved as documented: they answered 507, or refused to start and named the cause.

**Fix.** `tests/scratch.py` empties a test's folders when it has not failed. Debian's pytest 7.2 has no setting for that; 7.3 does.

**Test.** `tests/repository/test_scratch.py`, which fails if the plugin removes nothing.
