# Cautions counted the pieces of a bus

`cautions-count-the-pieces-of-a-bus`, found by a model tester of the clients.

**How it showed.** A rating on a closed switch changed `unsolved_here` from 1 bus to 2. In a random network it changed
`settled_violation` from 44 to 82, with the same lists.

**Cause.** The cautions counted in the solver's report, which cuts a bus at each rated switch.

**Fix.** Both count true buses, as the lists do. The first fix missed the view of a single outage, whose report had only
the number of its settled violations. It now has their rows.

**Cost and limits.** A read of a settled solution copies its report once for each stage.

**Test.** `tests/importer/test_namesakes_and_mixed_loads.py`, for `unsolved_here`, and `tests/api/test_cautions.py`, for
an outage's `settled_violation`.
