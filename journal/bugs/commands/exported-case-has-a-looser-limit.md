# An exported case had a looser limit

`exported-case-has-a-looser-limit`, found by a model tester of the views.

**How it showed.** A line that violated 30 MVA was exported with 90, or with no rating.

**Cause.** The export had its own copy of the older rules for choosing a limit.

**Fix.** It asks the solver's `end_limits`.

**Cost and limits.** None.

**Test.** `tests/api/test_hidden_dangers.py`.
