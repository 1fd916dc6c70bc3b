# The list of named tokens could be open to all

`list-of-named-tokens-may-be-open-to-all`. A model tester of the guards found it.

**How it showed.** An admin token that was written into a list of mode 666 worked at every replica.

**Cause.** The file was read without a look at its mode.

**Fix.** The start refuses it by name. An open `outgoing.token` keeps no token alive.

**Test.** `tests/api/test_who_did_what.py`.
