# A collapse during an absence read as secure

`estimate-without-a-solution-leaves-a-secure-list`, found by a model that tested 0.9.0.

**How it showed.** A center was down, and a trip left the estimate without a base case. The list, the console, `watch` and the metrics stayed as for the secure estimate before.

**Cause.** Only estimates that were done counted as sources.

**Fix.** A failed one is a source too, with the caution `estimate_failed`, and no alarm ends while it is the newest. Its event has null counts. An event of another name was the first plan, but programs for 0.9.0 take any other event for an outcome.

**Test.** `tests/api/test_estimates_in_the_live_list.py` and `tests/api/test_console_of_constraints.py`.
