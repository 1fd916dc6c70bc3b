# An estimate's alarm returned by the solution before it

`estimates-alarm-returns-by-the-solution-before-it`, found by a model that tested the new book of alarms.

**How it showed.** In a record of clients, snapshot 5 was measured 0.2 s before snapshot 4. Its estimate's alarms were `returned` at once, by solution 4.

**Cause.** A later time alone let a solution judge, so that a stray ID cannot hold an alarm for ever.

**Fix.** By time, it must also have been taken after the estimate.

**Test.** `tests/api/test_estimates_in_the_live_list.py`.
