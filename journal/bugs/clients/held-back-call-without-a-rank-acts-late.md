# A held-back call without a rank acts late

`held-back-call-without-a-rank-acts-late`. It was left of [a model tester's
find](late-forecast-replaces-a-newer-one.md). It is open.

**How it showed.** A program sends a forecast of 50 MW twice, since a proxy holds its first try, and then one of 90 MW.
The proxy delivers that first try, and studies use 50 MW.

**Cause.** The call does not say when it was made.

**Why no replica can cure it.** Take a second run, in which the first try is lost and the program later goes back to 50
MW. The replica gets the same bytes at the same times on a live connection, and must take them. The same holds for a
withdrawal by name alone. So only the client can tell the two runs apart, and Tieline's own always do.

**Weighed.** Refusing every replacement without a rank, as for models, would stop the hourly forecasts of all programs
written for 0.7.0. Studies would then use an old forecast always, and not just after a rare delay.

**Test.** `tests/api/test_delayed_and_lost_calls.py`, which is expected to fail.
