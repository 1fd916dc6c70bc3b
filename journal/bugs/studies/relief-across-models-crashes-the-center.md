# A relief in another model crashed the center's replicas

`relief-across-models-crashes-the-center`. A model that tested 0.9.0 found it.

**How it showed.** A new model had 40 more buses, and its first snapshot was refused. A relief of a new bus, with a partial correction, ended
the replica with SIGSEGV. The study began again at each sibling, and ended those too.

**Cause.** The order held the element's position in its own model. The bound on the slack compared the study with the latest solution, by
moving that order to the other snapshot, whose model was shorter.

**Fix.** [No study is compared any more](../../decisions/snapshots/a-span-in-place-of-a-censor.md). And an order names the element as its user did. Each attempt finds
it in the model that it solves, or fails as `bad_readings` with that name, and the outcome keeps the position beside its own model.

**The same mistake elsewhere.** An order's other references are texts or keys, which each attempt resolves already. The positions in a peer's
confirmation are checked. Clp aborted the process on a cost of 1e30 or NaN, and on a row's bound of 1e101, when given those directly.
`LinearProgram` now has no solution with any such number, though no relief is known to make one. A study that is found only on disk after a restart [is not begun again](confirmed-study-vanishes.md), so it cannot end the replicas in a loop.

**Tests.** `tests/study/test_relief_across_models.py`, `Relief.OfAnElementThatTheModelLacksFailsByName` and `tests/solver/linear_program_test.cpp`.
