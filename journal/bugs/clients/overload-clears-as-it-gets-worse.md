# An overload was cleared as it got worse

`overload-clears-as-it-gets-worse`, found by a model tester of studies and alarms.

**How it showed.** An overload after an outage is called cleared when it grows until the base case passes the same temporary limit.

**Cause.** The solver drops an outage's violation once the base case passes the same limit. The comparison looked for that among the base case's
violations, but the base case is judged by permanent limits alone.

**Fix.** The report now lists where the base case passes a limit for outages, and such an alarm is `unknown`. That also holds for solutions under the
rules of 0.7.0. A trend's `after_outage` still lacks it, since no outage is its cause.

**Test.** `tests/api/test_clearing.py`, which fails with 0.7.0.
