# Gave way names a bus that does not exist

A model tester of the models found `gave-way-names-a-bus-that-does-not-exist`. `gave_way` had hidden nodes, and numbers
that belong to another center. A model tester of the clients reported the same as `gave-way-names-a-neighbours-bus`.

**Cause.** The solver's buses were listed as they are, with those that the topology step adds.

**Fix.** The solver keeps one visible piece of each true bus before it cuts the list, and `by_true_buses` names it.

**Test.** `tests/solver/test_longer_outage_lists.py`.
