# `node` as root locked the service out

`node-run-as-root-locks-the-service-out`. A model tester of the operator's tools found it.

**How it showed.** One trial as root left a data folder that the service could not open.

**Cause.** `node` did not look at the owner.

**Fix.** As root it refuses another user's data folder, or the folder of its settings if there is no data yet. `card`
refuses too.

**Test.** `tests/cli/test_up_and_down.py`.
