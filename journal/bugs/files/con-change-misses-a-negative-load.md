# A change of load misses a negative load

> A `.con` change in MW never makes a negative load more negative. At a bus with loads of 100 and -80 MW, an increase of
> 30 MW adds 150.

`con-change-misses-a-negative-load`. Found by a model tester of the clients and connectors.

**How it showed.** `INCREASE BUS 2 LOAD BY 30 MW` added 150 MW at a bus with loads of 100 and -80 MW. A decrease of 30
MW at a bus of -40 MW changed nothing.

**Cause.** `_shared_out` in `con_actions.py` gives the loads +150 and -120 MW. `work` in `moves.cpp` lets no `add` take
a load below the lower of 0 and its present power, so the second is dropped.

**Fix.** `past_limits` also frees a load's `p`, and the importer sets it at a bus with a negative load. Before protocol
9 the change becomes a `set`, which costs a model whenever that load changes.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`.
