# An estimate's alarm never ended

`alarm-of-an-estimate-never-ends`, found by a model that tested 0.9.0.

**How it showed.** Ten solutions had the line at 40%, and its alarm stayed, since its outage "now darkens more buses". It then swallowed a real overload.

**Cause.** An estimate gave no dark buses for an outage that it doubted, so the alarm remembered none.

**Fix.** The alarm adds what that outage cut off in the latest solution. That also covers what it cuts off in the absent center, which no estimate sees.

**Test.** `tests/api/test_estimates_in_the_live_list.py`.
