# Where to look missed a mistake in a model

`where-to-look-misses-a-mistake-in-the-model`, from the list of known bugs.

**How it showed.** A new model with a reactance of 10 pu got its snapshot refused, and `where_to_look` named no bus.

**Cause.** Only the fields of a snapshot file were compared with the last published ones, and a first model had nothing to be compared with.

**Fix.** Impedances, charging, the ends of branches and ties, the buses of units, the types of buses, and lost branches and units
are compared too. All but charging rank about as a switched branch does, so a gross mistake in a reading still comes first.

Before any solution, `first_suspects` also names what is extreme by itself. It compares the grid with a copy that has no loads, shunts or charging
and plain taps and setpoints, and takes the voltage across each branch from a linear power flow. A reading that departs from the model and
explains half as much is still named alone.

| Considered | Why not |
|---|---|
| Comparing with the model registered before | A first model has none, and the list changes, so replicas would differ over time |
| The largest impedance | A dummy branch in a mesh has that, and harms nothing |

**What remains.** It is a hint. A sound but heavily loaded place can be named, and a branch that a first model lacks cannot.

**Cost.** Two sparse factorisations, once for such a refusal.

**Tests.** `Departures.AMistakeInANewModelIsFound`, `Departures.AMistakeInAFirstModelIsFoundWithNothingToCompareItWith`, and the test in
`tests/round/test_refusals.py`. `Departures.ElementsAreMatchedByNumberAcrossModels` reversed the buses under the branches and ties, which
rewired the network. They and the units now follow their buses.
