# A machine that a study adds has its plant's whole range

`added-machine-has-its-plants-range`. It is what the fix of `study-closes-a-breaker-in-vain` left, and the model that
wrote that fix noted it.

**How it showed.** If a study closed the breaker of a CGMES machine whose plant was running, the plant's range and its
share of the slack counted twice. The added machine made 34 MW for 50. One that a study left alone had half the range.

**Cause.** The importer divided a `GeneratingUnit`'s range among the machines that run in the export.

**Fix.** Such machines have a `pool` number, and each states its lasting part of the range. The center divides it in each
state, where it reads capability curves, and limits that a study states prevail in the same way. `split` keeps a pool
in one center. Until protocol 9 is active, `--watch` divides it as before.

**Weighed.** Counting idle machines in would make the export's own state wrong. Giving each machine the plant's whole
range would change what a study's `pmax` means.

**Cost.** A new column. A changed range of such a plant registers a model. A plant is divided only by the importer if it
spans two areas, lacks a limit, or has ratings for only some machines. A machine that a scheme starts has its lasting
part, and the others keep what they had.

**Test.** `tests/importer/test_pooled_machines.py`.
