# Lost export counts as a dark bus

A model tester of the clients found `lost-export-counts-as-a-dark-bus`. Losing the line to a boundary that no member has
was islanding, with one dark bus.

**Cause.** The bus that the topology step makes for that boundary was not hidden.

**Fix.** It is hidden. Its load still counts as lost.

**Test.** `tests/grid/named_model_test.cpp`.
