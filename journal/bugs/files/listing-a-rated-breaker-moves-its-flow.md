# Listing a rated breaker moves its flow

> Where rated switches form a loop, listing one in an outage changes their flows in the base case. Two like couplers
> then carry a third and two thirds.

`listing-a-rated-breaker-moves-its-flow`. Found by a model tester of the clients and connectors.

**How it showed.** Two couplers of 65 MVA carried 50 MW each. With the outage of one in the list, the base case had 33
and 67 MW, and a false overload.

**Cause.** A gauge and a retained switch each count as the least reactance, so the listed path has twice the other's
(`add_switches` in `topology.cpp`).

**Fix.** In each loop, `gauge_loops.cpp` gives every chain of switches the same reactance for each of its gauges. A listed
switch with no gauge in series cannot be made up for, so the gauges of that loop count for a hundred switches.

**Options.** A smaller reactance for switches would lose the precision of their flows. A larger one for all gauges would
move voltages in every model that has one.

**Cost.** In that last kind of loop, about 1% of a listed switch's flow still goes by the gauges, and each has 1e-5 pu.
On a solver's base below 10 MVA the least reactance is greater, and the gauges' reactances now grow with it.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`, and `test_switched_bays.py` beside it for other loops.
