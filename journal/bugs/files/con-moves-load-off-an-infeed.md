# Load is moved off a bus that feeds in

`con-moves-load-off-an-infeed` was found by a model tester of the core.

**How it showed.** `MOVE 70 MW` from a bus of -1 MW added 70 MW at the other bus, and left an infeed of 71 MW. From a bus
of 1 MW it moved 1 MW. With 5 MVAr at the bus of -1 MW, the outage had no solution.

**Cause.** `shed` in `moves.cpp` caps the part that it takes at 1. For a negative load that part is negative, here -70,
and scales the reactive power too. A `DECREASE` is meant to make a negative load more negative, and a `MOVE` shares its
operation.

**Fix.** `shed` takes nothing from loads that together feed in, unless its row has `past_limits`. The importer sets that
for a `DECREASE`, and not for a `MOVE`. A floor for both was rejected, since it would change the `DECREASE`.

**Test.** `tests/importer/test_moved_loads.py`.
