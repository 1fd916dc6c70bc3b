# Withdrawn tokens used up the list

`withdrawn-tokens-use-up-the-list-for-ever`. A model tester of the guards found it.

**How it showed.** After 2,000 replacements no token could be added.

**Cause.** The limit counted withdrawn tokens, since siblings exchanged whole lists every 2 s.

**Fix.** It counts tokens in force. Siblings compare digests, and send lists only when those differ or a token changes.

**Cost.** The list grows by some 70 bytes for each token that there has ever been.

**Test.** `tests/api/test_costly_calls.py`.
