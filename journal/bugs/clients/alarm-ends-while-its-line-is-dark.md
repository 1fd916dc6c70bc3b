# An alarm ended while its line was dark

`alarm-ends-while-its-line-is-dark`, found by a model that tested 0.9.0.

**How it showed.** A breaker darkened an overloaded line and a neighbour's town. The alarm read "Within its limits again", and ended.

**Cause.** The book counted a branch as dark only if its own center had lost load.

**Fix.** The book asks `Judge`, which `/alarms` asks too. By that alone, a line that is switched out for a week would hold its alarm as long. So if nothing is dark here or behind a tie, it has `why: switched_out`, which holds nothing.

**Test.** `tests/api/test_ending_of_alarms.py`, for both.
