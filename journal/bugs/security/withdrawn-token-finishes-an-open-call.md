# A withdrawn token finished an open call

`withdrawn-token-finishes-an-open-call`. A model tester of the guards found it.

**How it showed.** A call whose head came before the withdrawal added another admin token 5 s after it. A waiting read
got a later outcome.

**Cause.** The token was checked only when the head came.

**Fix.** It is checked again before a call acts, after an approval's or a model's parsing, and when any read is
answered.

**Test.** `tests/api/test_write_gate.py`.
