# Where to look missed a mistake in a model

`where-to-look-misses-a-mistake-in-the-model`, from the list of known bugs. It is cured where a solution came before.

**How it showed.** A new model with a reactance of 10 pu got its snapshot refused, and `where_to_look` named no bus.

**Cause.** Only the fields of a snapshot file were compared with the last published ones.

**Fix.** Impedances, charging, the ends of branches, the buses of units, the types of buses, and lost branches and units
are compared too. All but charging rank about as a switched branch does, so a gross mistake in a reading still comes first.

**What remains.** A center's first model has nothing to be compared with. Ties and DC terminals that have moved or gone
are not named.

**Tests.** `Departures.AMistakeInANewModelIsFound`, and the test in `tests/bugs`, whose case without a solution is
expected to fail. `Departures.ElementsAreMatchedByNumberAcrossModels` reversed the buses under the branches, which
rewired the network. Its branches and units now follow their buses.
