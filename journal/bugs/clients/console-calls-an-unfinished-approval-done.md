# The console called an unfinished approval done

`console-calls-an-unfinished-approval-done`. A model tester of earlier testers' leads found it.

**How it showed.** An approval whose replica was killed showed as "done".

**Cause.** Status 0 was taken for success.

**Fix.** The console and `audit` say "unknown".

**Test.** `tests/api/test_who_did_what.py`.
