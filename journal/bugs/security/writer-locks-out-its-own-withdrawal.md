# A token locked out its own withdrawal

`writer-locks-out-its-own-withdrawal`. A model tester of the guards found it.

**How it showed.** 256 unfinished uploads at each replica made every withdrawal fail with 503.

**Cause.** All writes shared one quota.

**Fix.** At the limit, the token that holds most loses a call to one that holds fewer.

**Tried or weighed.** A quota for admins would have let the same token keep out the live feed. Doing the same for
waiting reads broke off sound clients, so it holds only for writes and bytes.

**Test.** `tests/api/test_costly_calls.py`.
