# The console's search missed numbered names

`console-search-misses-numbered-names`, found by a model tester of the clients.

**How it showed.** The console's search for T1 finds nothing while T1A and T1B are overloaded, because the letters A to F count as digits.

**Cause.** The guard against matches inside hexadecimal keys applied to names too.

**Fix.** Only inside a key do the letters count as digits.

**Test.** `tests/cli/test_viewing_commands.py`, which fails with 0.7.0.
