# Replicas that had not caught up denied a token

`emptied-replica-denies-a-confirmed-token`. A model tester of the guards found it.

**How it showed.** Its withdrawal got 404, and the token later worked again.

**Cause.** Any sibling's list counted toward a majority.

**Fix.** Listing, adding, 404 and the 401 for an unknown token all need a store that is ready.

**Test.** `tests/api/test_who_did_what.py`.
