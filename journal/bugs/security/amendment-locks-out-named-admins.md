# An amendment locked out named admins

`amendment-locks-out-named-admins`. A model tester of the guards found it.

**How it showed.** With one replica dead, they got 503 from the adoption on.

**Cause.** The next run forgot that this process had heard all its siblings.

**Fix.** Each run hands that on.

**Test.** `tests/api/test_who_did_what.py`.
