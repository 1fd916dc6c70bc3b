# A lower `--outage-rating` was ignored

`lower-outage-rating-is-ignored`. A model tester, whose part was "clients and connectors", found it. 253 MW against 200
were no violation.

## Cause

An outage is judged by the highest limit that lasts 600 s, which the permanent one does.

## Fix

A lower rating is also the branch's `rate_c_mva`. It is then judged in MVA and not as a current, and a tie's is public.
A switch has no such rating, so its lower one holds in the base case too, and it is listed.

## Test

`test_an_outage_rating_holds_though_it_is_the_lower`, in `tests/importer/test_lost_limits_and_orders.py`.
