# A branch end with two CGMES limit sets gets no limit at all

A model tester, whose part was "public reports", found `cgmes-second-limit-set-drops-all-limits`. A branch end with two
CGMES limit sets gets no limit at all.

## Cause

With several sets PowSyBl selects none, and only selected ones were fetched.

## Fix

All sets hold. For each duration the model gets the least that any set allows for that long. Adding all rows would have
been wrong, since the solver allows a flow if any limit does.

## Test

`test_of_several_limit_sets_the_strictest_holds_for_each_duration` and
`test_a_set_of_temporary_limits_adds_to_the_permanent_one`, in `tests/importer/test_cgmes.py`.
