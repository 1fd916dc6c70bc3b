# A late estimate's alarm returned by an older solution

`late-estimates-alarm-returns-by-an-older-solution`, found by a model that tested 0.9.0.

**How it showed.** An estimate that ended after the next one had a line at 150%. Its alarm appeared as `returned`, before its `since`.

**Cause.** A source that was not shown got turn 0 and skipped half the rules, so the solution before it judged its alarm.

**Fix.** An alarm keeps the mark of the newest estimate that did not have it clear, and only a solution as new judges it.

**Test.** `tests/api/test_estimates_in_the_live_list.py`.
