# Listing a breaker joins buses across a dead node

A model tester of the models found `listing-a-breaker-joins-buses-across-a-dead-node`. Listed switches to a node with
`status` 0 made two busbars one, and the worse violation was dropped.

**Cause.** The reader of results had its own rule for joining nodes, which lacked the test for dead ends.

**Fix.** `grid::conducts` is the one test, for the topology step and for `by_true_buses`.

**Test.** `tests/solver/test_longer_outage_lists.py`.
