# A withdrawal at a starting replica could vanish from the audit log

Bug `withdrawal-at-a-start-is-not-logged`, found by a model tester of the services while 0.8.0 was being made.

**How it showed.** A replica restarted, confirmed a token's withdrawal and lost its disk. With siblings 20 ms apart, the
entry was missing in 5 tries of 10.

**Cause.** A store that has not caught up gives up a write at once, so the call never waited for the siblings.

**Fix.** A replica that is not healthy tries the entry again for up to 3 s before it answers. None of 10 was missing.

**What failed.** Merely waiting a second for the siblings to fetch the entry still lost 1 of 10.

**Cost.** Such a replica confirms a withdrawal up to 3 s later. After that it answers without a majority, as before.

**Test.** `tests/api/test_withdrawal_at_a_start.py`.
