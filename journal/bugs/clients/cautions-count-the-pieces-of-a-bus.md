# Cautions count the pieces of a bus

> `unsolved_here` and `settled_violation` count a bus once for each side of its rated switches.

Open. Found by a model tester of the clients and connectors.

**How it showed.** A rating that no flow came near changed `unsolved_here` from 1 bus to 2. In random networks it
changed `settled_violation` from 44 to 82, with the same lists.

**Cause.** `cautions.cpp` counts in the report by pieces, and not by true buses.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`, marked with this name.
