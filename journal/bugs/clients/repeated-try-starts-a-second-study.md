# A repeated try started a second study

`repeated-try-starts-a-second-study`. It was left of [a model tester's find](one-study-command-starts-hundreds.md).

**How it showed.** A client whose answer was lost tried again, and both tries were solved.

**Cause.** Each replica drew the ID when the call arrived.

**Fix.** Clients send a random `key` with every try. The ID is a digest of that and the body, under the center's key.
Siblings already merge two orders of one ID.

**Weighed.** With an ID of the client's own, a reused one would give the results of other changes. A header would need
no fallback for 0.7.0, but the audit log would lack it.

**Test.** `tests/api/test_delayed_and_lost_calls.py`.
