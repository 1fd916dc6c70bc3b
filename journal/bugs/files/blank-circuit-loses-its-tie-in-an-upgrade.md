# A line with a blank circuit is no tie after an upgrade

`blank-circuit-loses-its-tie-in-an-upgrade`. It was found by a model tester of the borders. **It is still open.**

**How it shows.** Two centers were founded with 0.7.0, whose charter said `L-1-2-`. One began to run the new importer,
and seven of seven snapshots were refused. With the circuit `1`, however padded, all were published.

**Cause.** The reader now takes a blank circuit for 1, and strips double quotes. `_names_of_midpoint` does not offer the
older spelling.

**Test.** `tests/importer/test_edges_of_borders.py`, which is expected to fail.
