# A listed switch leaks into its loop

`listed-switch-leaks-into-its-loop`. It is what the fix of `listing-a-rated-breaker-moves-its-flow` left, and the model
that wrote that fix noted it.

**How it shows.** If an outage list names an unrated switch in a loop with rated ones, about 1% of its flow goes by
those.

**Cause.** A listed switch has the solver's least reactance, and a gauge only a hundred times that.

**Fixed in part.** On a base below 10 MVA the least reactance stops shrinking, but the gauges' did not, so the leak grew
and like breakers shared unevenly. `line_with` now scales them alike.

**What failed.** The leak is the ratio of two reactances, so it is never 0. Both were changed, for a switch that carries
100 MW and 50 MVAr beside two gauges in series:

| Switch, pu | Gauge, pu | Leak, MW | What it costs |
|---|---|---|---|
| 1e-7 | 1e-5 | 0.49 | Its outage lowers the voltage by 1e-5 pu |
| 1e-7 | 1e-3 | 0.005 | Its outage lowers the voltage by 1.2e-3 pu, in place of nothing |
| 1e-9 | 1e-5 | 0.005 | The whole area's tolerance grows from 2e-7 to 2e-5 pu |

The last solved this case, but the floor under the residuals follows the area's stiffest line, so one loop would have
loosened every bus's balance.

**Fix.** Only a kept switch that shorts gauges gets 1e-9 pu. It does not count as the stiffest line. Its rounding, 1e-6 pu, is
excused at its own two ends, as that of a busbar's many bays already was. The leak is then a ten-thousandth of the flow.
On a working base of 10 MVA or less it is a thousandth, since voltages cannot state the flow in a smaller reactance.

**Test.** `tests/importer/test_rare_states.py`. The small bases are in `test_namesakes_and_mixed_loads.py` beside it.
