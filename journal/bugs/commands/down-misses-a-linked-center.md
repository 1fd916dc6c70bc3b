# `down` left running the replicas of a center whose folder is a link

Bug `down-misses-a-linked-center`, found by a model tester of the operator's tools.

**How it showed.** `centers/area-2` was a link to another disk. `up` started its replicas, `down` left them running and exited with 0, and every later `up` failed on their locks.

**Cause.** A process's settings were resolved, and then had to lie under `centers/`.

**Fix.** Each center's folder is resolved too. It costs nothing.

**Test.** `tests/cli/test_up_and_down.py`, which failed without the fix.
