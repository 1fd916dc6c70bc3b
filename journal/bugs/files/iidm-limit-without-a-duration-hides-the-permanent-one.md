# An IIDM limit without a duration hid the permanent one

`iidm-limit-without-a-duration-hides-the-permanent-one`. A model tester, whose part was "clients and connectors", found
it. 439 A against 350 were no violation.

## Cause

Of two limits that last for ever, the higher was kept.

## Fix

The lower is.

## Test

`test_a_temporary_limit_without_a_duration_leaves_the_permanent_one`, in
`tests/importer/test_lost_limits_and_orders.py`.
