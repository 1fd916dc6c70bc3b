# A tie that opened at its from end got every export refused

`tie-open-at-its-from-end-stops-the-feed`, found by a model tester of the clients.

**How it showed.** With `--area` and `--watch`, one terminal of a line to the neighbour was disconnected. The owner of
the from end refused each export with "is a tie, whose open_end no snapshot can state", so every snapshot was
incomplete. The same at the to end registers a model, and is published.

**Cause.** `_links` in `open_ends.py` also finds the link at the from end of a branch that `keep_area` has cut, and
`without_links` turns it into an `open_end`.

**Test.** `tests/importer/test_ties_that_open_at_one_end.py`.

**Fix.** `_links` passes over ties, so their link stays a switch with a node of its own.

**Cost.** Opening or closing that end registers a model, as the other end does.
