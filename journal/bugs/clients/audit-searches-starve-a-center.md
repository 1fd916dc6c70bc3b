# Searches of the audit log starved a center

`audit-searches-starve-a-center`. A model tester of the guards found it.

**How it showed.** Searches whose readers had left got a snapshot refused as late.

**Cause.** Any number ran side by side on the protocol thread, to their ends.

**Fix.** Two run at a time, in shorter steps, and each ends with its client or after 3 s.

**Test.** `tests/api/test_costly_calls.py`.
