# A machine that a study adds has its plant's whole range

`added-machine-has-its-plants-range`. It is what the fix of `study-closes-a-breaker-in-vain` left, and the model that
wrote that fix noted it. **It is still open.**

**How it shows.** If a study closes the breaker of a CGMES machine whose plant is running, the plant's range and its
share of the slack count twice.

**Cause.** The importer divides a `GeneratingUnit`'s range among the machines that run in the export. In the test, the
added machine makes 34 MW for 50.

**Weighed, and not tried.** Counting idle machines in would make the export's own state wrong. The center would have to
divide the range in each state.

**Test.** `tests/importer/test_rare_states.py`, which is expected to fail.
