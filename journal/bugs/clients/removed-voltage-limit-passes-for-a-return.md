# A removed voltage limit passed for a return

`removed-voltage-limit-passes-for-a-return`, found by a model that tested 0.9.0.

**How it showed.** A bus at 0.928 pu lost its VMIN, and read "Within its limits again".

**Cause.** The book asked only whether any limit was left.

**Fix.** An alarm keeps the sides, ends and units that it passed, and asks `Judge` for those.

**Test.** `tests/api/test_ending_of_alarms.py`.
