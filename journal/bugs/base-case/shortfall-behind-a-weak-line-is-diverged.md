# A shortfall behind a weak line is `diverged`

Open bug `shortfall-behind-a-weak-line-is-diverged`, found by a model tester of the solver's fixes. The cure of `borders-choose-between-two-reasons` caused it.

**How it shows.** A trip leaves 100 MW of PMAX for 320 MW of load behind 0.31 pu. Version 0.7.0 refuses that as a `shortfall`.

**Cause.** That reason now needs a root beyond the headroom, and the line could not carry the whole load.

**Left to try.** Count a curve that has passed the headroom, if the schedules pass it too. No cure has been tried.

**Test.** `test_behind_a_line_that_could_not`, which is expected to fail.
