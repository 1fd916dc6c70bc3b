# Names sent control codes to the terminal

`names-send-control-codes-to-the-terminal`, found by a model tester of the clients.

**How it showed.** show prints control characters beyond ASCII from a label as they are.

**Cause.** `printable` and the tables looked at bytes.

**Fix.** Both work on letters. The second range of controls and the marks of direction become question marks.

**Test.** `tests/cli/test_viewing_commands.py`, which fails with 0.7.0.
