# The console kept another history's findings

`console-keeps-another-historys-findings`. A model tester of the clients found it.

**How it showed.** A tab stayed open while every center was restored, or another federation took the ports. It showed the new solution 1 as live, with
the violations of the old solution 1. Lower IDs were ignored.

**Cause.** The page knew a solution by its ID alone.

**Fix.** It loads itself anew if that ID has another digest, if a sure answer has a lower ID or none, or after a new token.

**Cost.** Searches and an open dialog are lost then. A tab that sleeps until the new history has passed its ID counts that one solution's
new violations against the old history.

**Test.** `tests/api/test_console_across_outcomes.py`. All three cases failed without the fix.
