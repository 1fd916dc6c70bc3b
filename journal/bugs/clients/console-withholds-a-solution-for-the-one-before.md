# The console withheld a solution for the one before

`console-withholds-a-solution-for-the-one-before`. A model tester of the clients found it.

**How it showed.** A center was restored without solution 2, and solution 3 was published. A new console showed no solution at all.

**Cause.** It reads the solution before to mark what is new, and a 503 for that failed the whole read.

**Fix.** Any failure of that read now only leaves the marks out.

**Cost.** None. The latest solution still waits for that answer, for 15 s at most.

**Test.** `tests/api/test_console_across_outcomes.py`, which failed without the fix.
