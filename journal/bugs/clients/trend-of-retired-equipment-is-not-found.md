# The trend of a retired line was not found

`trend-of-retired-equipment-is-not-found`, found by a model tester of studies and alarms.

**How it showed.** The trend of a line that a later model dropped is 404 unless the first page reaches a solution that has it.

**Cause.** The first page alone decided that the element never existed.

**Fix.** That is said only if the page has all solutions. Each point has `in_model`, by which the command and Python still refuse a mistyped name.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
