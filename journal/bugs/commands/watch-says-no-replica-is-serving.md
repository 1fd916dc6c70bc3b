# `watch` said that no replica was serving

`watch-says-no-replica-is-serving`, found by a model tester of the clients.

**How it showed.** During a restart in turn, watch says that no replica is serving, though two of three always are.

**Cause.** A round of the replicas ended once each had failed, however far apart.

**Fix.** It says so only after a round in which it heard nothing.

**Test.** `tests/cli/test_viewing_commands.py`, which fails with 0.7.0.
