# A 409 becomes a 410 when its rival is lost

`conflict-with-a-lost-rival-becomes-a-tie`, what [an earlier fix](conflict-becomes-a-tie.md) left. A model helper showed it on real processes. It is open, and breaks the promise that a final answer never changes.

**How it showed.** A snapshot had ended. One replica took a vote that nobody read, and lost its disk. It took a second content alone, and lost that blob.
A third content got 409, and 410 once the first disk was put back. With the blob left in place it stays 409.

**Cause.** `Takeover::confirm_rival` answers with a conflict if it cannot find the rival's blob, and so cannot confirm it.

**Not tried.** No fix was attempted. To answer 503 there would do so for ever, if the blob is gone. The other way that was left, in a snapshot that has not ended, was not staged.

**Test.** `tests/bugs/test_conflict_with_a_lost_rival_becomes_a_tie.py`, expected to fail.
