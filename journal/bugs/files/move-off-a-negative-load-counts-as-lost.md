# A move at a negative load counted as lost

`move-off-a-negative-load-counts-as-lost`. It was among the known limits of 0.9.0.

**How it showed.** A move off or onto a bus with an infeed was published with lost load or generation.

**Cause.** The infeed bore a share of the move, and losses are counted for each load by its sign.

**Fix.** [It bears none](con-change-multiplies-loads-that-nearly-cancel.md) beside a load that draws. What an infeed receives is counted as
load of its own.

**Test.** `tests/importer/test_changes_of_power.py`.
