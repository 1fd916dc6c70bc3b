# A head that came in pieces had no limit

`head-in-pieces-has-no-limit`. A model tester of the guards found it.

**How it showed.** A client with no token sent a head of 300 MB, and the replica kept it.

**Cause.** Beast's limit covers only the bytes that it has yet to parse.

**Fix.** The connection feeds the parser itself, and counts all that it takes.

**Test.** `tests/api/test_costly_calls.py`.
