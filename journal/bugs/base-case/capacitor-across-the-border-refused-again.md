# A series capacitor across the border got a snapshot refused

`capacitor-across-the-border-refused-again`. A model tester of the solver's fixes found it. The new test of a root's branch had caused it, and it was never released.

**How it showed.** A line with 31% compensation was `diverged` if the border ran between the capacitor and the idle bus behind it.

**Cause.** An idle bus was exempt from the test only if its own area had the capacitor.

**Fix.** [Less load decides](tapped-series-compensated-line-refused.md), wherever the capacitor stands, at the cost given there.

**Test.** `NetworkOfAnySize.TakesNoTappedSeriesCompensatedLineForTheLowerBranch` takes every cut.
