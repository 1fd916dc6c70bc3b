# A load that is shed becomes a capacitor

> If a `.con` statement takes more MW off a bus than it draws, its loads stop at 0 MW but their reactive power goes on
> below 0.

`con-shed-load-becomes-a-capacitor`. Found by a model tester of the clients and connectors.

**How it showed.** `DECREASE BUS 2 LOAD BY 300 MW` left a load of 100 MW and 50 MVAr at 0 MW and -100 MVAr. `MOVE 130
MW` left it at -15 MVAr, and added all 130 MW at the other bus.

**Cause.** `_shared_out` in `con_actions.py` gives separate additions for `p` and `q`, and `work` in `moves.cpp` stops
only the first.

**Fix.** The importer follows the loads through an outage's statements. One that asks for more than the bus draws scales
both powers to 0, and a `MOVE` adds only what the first bus had. Dropping the floor would have turned the load into an
infeed.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`.
