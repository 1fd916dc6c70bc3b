# A center named `next` broke the console's studies

`center-named-next-breaks-console-studies`, found by a model tester of the clients.

**How it showed.** Once a center named next has been absent from an advisory study, its neighbours' consoles cannot list studies.

**Cause.** IDs were found by their keys, also where the keys are centers' names.

**Fix.** Only whole numbers too long for a float are quoted, and objects by center are not searched.

**Test.** `tests/cli/test_viewing_commands.py`, which fails with 0.7.0.
