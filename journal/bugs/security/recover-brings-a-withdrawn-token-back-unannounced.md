# `recover` did not name withdrawals

`recover-brings-a-withdrawn-token-back-unannounced`. A model tester of the guards found it.

**How it showed.** After `--accept-loss`, a withdrawn token submitted again.

**Cause.** The text of the risks was older than the store's notes.

**Fix.** It names withdrawals and the other notes, and says to check the list. No replica that is present can know more.

**Test.** `tests/api/test_who_did_what.py`.
