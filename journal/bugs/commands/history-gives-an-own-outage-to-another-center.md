# `history` gave an own outage to another center

`history-gives-an-own-outage-to-another-center`, found by a model tester of studies and alarms.

**How it showed.** tieline history calls the center's own outage another center's once it has left the list.

**Cause.** Names came from the latest list.

**Fix.** A point has its outage's `center`, and the command takes the name from a solution that had it.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
