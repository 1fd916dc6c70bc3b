# `verify` denied a solution that had just been published

`verify-denies-a-solution-just-published`. A model tester found it while 0.8.0 was being made.

**How it showed.** Beside a slow disk, it said "no such solution".

**Cause.** A replica tells a decision before it has written it.

**Fix.** Beside a running replica, `verify` waits for the disk as `backup` does.

**Test.** `tests/cli/test_verify_beside_a_slow_disk.py`.
