# SIGHUP ended a replica without a word

`sighup-ends-a-replica-without-a-word`. A model tester of the operator's tools saw it.

**How it showed.** The log simply stopped.

**Cause.** Nothing caught the signal.

**Fix.** It stops the replica as SIGTERM does, unless it was ignored at the start, as under `nohup`.

**Test.** `tests/node/test_stops_and_restarts.py`.
