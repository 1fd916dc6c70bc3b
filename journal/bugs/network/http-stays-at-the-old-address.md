# HTTP stayed at the old address

`http-stays-at-the-old-address`. A model tester of the operator's tools found it.

**How it showed.** After a renumbering, peers found the replica and clients did not.

**Cause.** The name was looked up once.

**Fix.** The server looks it up every 5 s on a thread of its own, and also listens at any new address.

**Test.** `tests/api/test_listeners.py`.
