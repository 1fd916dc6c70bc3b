# Listing a rated breaker moves its flow

> Where rated switches form a loop, listing one in an outage changes their flows in the base case. Two like couplers
> then carry a third and two thirds.

Open. Found by a model tester of the clients and connectors.

**How it showed.** Two couplers of 65 MVA carried 50 MW each. With the outage of one in the list, the base case had 33
and 67 MW, and a false overload.

**Cause.** A gauge and a retained switch each count as the least reactance, so the listed path has twice the other's
(`add_switches` in `topology.cpp`).

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`, marked with this name.
