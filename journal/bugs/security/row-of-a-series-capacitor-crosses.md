# Row of a series capacitor crosses

A model tester of the models found `row-of-a-series-capacitor-crosses`. A neighbour read a center's number of branches
from one number in the search for cancelling loops.

**Cause.** The phase of a capacitor's first current was its row, in radians.

**Fix.** The phases are drawn from the whole private network, which a center's replicas share and no peer knows.

**Test.** `tests/grid/resonance_test.cpp`.
