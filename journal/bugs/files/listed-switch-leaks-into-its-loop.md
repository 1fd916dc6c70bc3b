# A listed switch leaks into its loop

`listed-switch-leaks-into-its-loop`. It is what the fix of `listing-a-rated-breaker-moves-its-flow` left, and the model
that wrote that fix noted it. **It is still open.**

**How it shows.** If an outage list names an unrated switch in a loop with rated ones, about 1% of its flow goes by
those. It is more on a base below 10 MVA.

**Cause.** A listed switch has the solver's least reactance, and a gauge only a hundred times that.

**Weighed, and not tried.** A greater ratio would move the voltages, or lose the precision of the switch's flow.

**Test.** `tests/importer/test_rare_states.py`, which is expected to fail.
