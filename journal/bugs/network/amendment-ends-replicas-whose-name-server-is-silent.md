# An amendment ended replicas whose name server was silent

`amendment-ends-replicas-whose-name-server-is-silent`. A model tester of the operator's tools found it.

**How it showed.** All three exited with "Host not found" at the adoption.

**Cause.** Each run looked its HTTP name up anew.

**Fix.** Each run hands its addresses on to the next.

**Test.** `tests/api/test_listeners.py`.
