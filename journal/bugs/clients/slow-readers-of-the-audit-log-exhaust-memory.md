# Slow readers of the audit log took gigabytes

`slow-readers-of-the-audit-log-exhaust-memory`. A model tester of the guards found it.

**How it showed.** 500 readers of 10,000 entries took a replica past 2 GB.

**Cause.** Quotas counted calls and not bytes, and each answer was held twice.

**Fix.** Bodies and answers under way may have 384 MiB for each kind of call, and an answer is held once. The same scene
peaks at 242 MB.

**Cost.** Past that limit, a call gets 503.

**Test.** `tests/api/test_costly_calls.py`.
