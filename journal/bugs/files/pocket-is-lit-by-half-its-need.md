# A boundary of unknown size fed a pocket without limit

`pocket-is-lit-by-half-its-need`. It was admitted with 0.9.0, and a model that cured the files' bugs built the failing case.

**How it showed.** A written model had a works of 90 MW, fed by boundaries of 85 and 5 MW. The loss of the first was `solved`, with 90 MW from the second.

**Cause.** A boundary without a range became a unit without limits. Only the importer stated a bound, and only for pockets that the file itself had.

**Fix.** The solver bounds each feeder whose `pmax_mw` is not stated, with or without a voltage. It gives at most 2.5 times its flow, or its share by
flow of the pocket's gross load. That is the importer's rule for points, so a written model and a study's pocket now agree with an import. Among
members, the driver asks for the load and the flows, and sends one factor. Solutions of 0.9.0 keep their feeders, by `flows_bound_outsiders`.

| Not chosen, and not built | Against |
|---|---|
| No more than its flow | The base case would lack its losses, and nearly every outage would be a `shortfall`, which hides the overload of a second infeed |
| 2.5 times the net flow | [A wind farm brings that near zero](pocket-with-a-small-infeed-hides-an-overload.md) |
| The bound as the unit's PMAX | PMAX also weighs the slack. The sums are known to 1 in 64, so the cut would move every state of a pocket with units of its own |
| Equal weights, as before | A small feeder would reach its bound in ordinary outages, with the same effect |

So the weights go by the flows, and the bound is apart from them. I took that to leave the cut no say in any state. But once the feeders are at their bounds,
the pocket's own units give the rest. So the factor goes in steps of √2, and the cut matters only [within 3% of the edge of a step](borders-step-a-feeders-bound.md).

**Cost.** Two more exchanges in a base case with such a pocket among members. The loss of the greater of two very unequal infeeds may be a false
`shortfall`, until the model states a range. Such feeders no longer share equally. A lone one still replaces the pocket's own generation, and the
reference slack has no limits for any unit.

**Test.** `test_a_boundary_of_unknown_size_replaces_only_its_like` in `tests/solver/test_parts_judged_before_the_islands.py`.
