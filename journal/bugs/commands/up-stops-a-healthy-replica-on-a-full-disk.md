# `up` stopped a healthy replica on a full disk

`up-stops-a-healthy-replica-on-a-full-disk`. A model tester of the operator's tools found it.

**How it showed.** It could not write `nodes.json` or `last-up`, and stopped what it had started.

**Cause.** Any failure undid the start.

**Fix.** It names the file and exits with 1, and the replicas go on.

**Test.** `tests/cli/test_up_and_down.py`.
