# Two tokens got one name

`two-tokens-get-one-name`. A model tester of the guards found it.

**How it showed.** Two calls added `anna` at two replicas at once, and both got 200.

**Cause.** The name was checked only before the write.

**Fix.** It is checked again once a majority has the token. Majorities meet, so one call at least sees the other. The
higher digest withdraws itself, and the lower waits half a second for that. Both may get 409, and never both 200.

**Test.** `tests/api/test_write_gate.py`.
