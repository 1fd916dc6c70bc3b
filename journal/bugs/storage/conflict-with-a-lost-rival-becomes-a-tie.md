# A 409 becomes a 410 when its rival is lost

`conflict-with-a-lost-rival-becomes-a-tie`, what [an earlier fix](conflict-becomes-a-tie.md) left. A model helper showed it on real processes. It is cured. It broke the promise that a final answer never changes.

**How it showed.** A snapshot had ended. One replica took a vote that nobody read, and lost its disk. It took a second content alone, and lost that blob.
A third content got 409, and 410 once the first disk was put back. With the blob left in place it stays 409.

**Cause.** `Takeover::confirm_rival` answers with a conflict if it cannot find the rival's blob, and so cannot confirm it.

**Options.** To answer 503 there would do so for ever, if the blob is gone. Each earlier fix had tried to keep apart two answers that differ by a fact which an old disk can change,
and that ask the same of a client.

**Fix.** Both are 409, and the store has one word for them. That removed `confirm_rival`, the count of distinct rivals, and the records that votes against carried for it. A third content
beside two unconfirmed rivals now gets its answer at once, where it got 503 until they had tied.

**Tests.** `tests/store/test_rival_submissions.py`, and its twin `Rivals.AConflictStaysWhenAnOldDisk*`. The seeded store test now demands of a tie too that its content is never saved.
