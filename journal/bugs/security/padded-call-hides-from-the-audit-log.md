# A padded call hid from the audit log

`padded-call-hides-from-the-audit-log`. A model tester of the guards found it.

**How it showed.** 300 zeros before a snapshot's ID left an entry of zeros.

**Cause.** The log cut the target at 300 bytes, and the call did not.

**Fix.** A longer write is refused, and the entry has its escapes undone.

**Test.** `tests/api/test_write_gate.py`.
