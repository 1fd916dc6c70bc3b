# A token that was given for its name landed in the log

`token-given-for-its-name-lands-in-the-audit-log`. A model tester of the guards found it.

**How it showed.** `token --withdraw TOKEN` failed, and left the token in force and in the log.

**Cause.** A token is a legal name, and the target was logged as it came.

**Fix.** Such a call withdraws that token. Any word of a target that is one of the center's tokens is left out of the
log, as is a long unknown name in a withdrawal.

**Test.** `tests/api/test_write_gate.py`.
