# A confirmed token got 401 at a healthy replica

`new-token-is-401-at-a-healthy-replica`. A model tester of the guards found it.

**How it showed.** A replica that had been cut off refused it for up to 1.5 s after its return.

**Cause.** An unknown token was refused without asking anybody.

**Fix.** The replica first compares lists with a majority, and answers 503 if it cannot, or has only then learnt the
token. Callers share one question, which carries only a digest.

**Cost.** A wrong token of 32 characters or more gets 503, and not 401, at a replica without a majority.

**Test.** `tests/api/test_who_did_what.py`.
