# The key of a forgotten study got 503 for good

`key-of-a-forgotten-study-gets-503`. A model tester of the services and the operator's tools found it.

**How it showed.** After all replicas had restarted, each call that repeated an ended study's `key` got 503.

**Cause.** The new job found its end written and its outcome gone, and was dropped in the middle of the lookup. That
lookup had asked no sibling, since it knew the job, and so it reported too few answers.

**Fix.** A lookup whose job goes meanwhile begins again. The call gets the same 404 as a read, which names the cause.

**Weighed.** Running the study again would give one ID two ends.

**Test.** `tests/study/test_keys_of_forgotten_studies.py`.
