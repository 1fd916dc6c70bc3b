# Two first writes without a rank were both confirmed

Bug `two-first-writes-without-a-rank-both-confirm`. It was left of [a held-back call](held-back-call-without-a-rank-acts-late.md).

**How it showed.** Two forecasts for one time, both without a rank and under way at once, both got 200, and only one stayed.

**Cause.** Each found no forecast, and then wrote. Of two notes the later version wins.

**Fix.** We had thought that this takes consensus. Mutual exclusion is enough, and notes can give that. A first write saves a claim under a
key of its own, and then reads all claims, so of two rivals at least one sees the other. The later withdraws and gets 409. The earlier
waits for that, or gets 409 if the later saw nothing and has written. Claims of one value are no rivals, so a retry is safe.

**Weighed.** To read again after the write misses a rival that writes later still. One claim for each key, of which the earliest wins,
lets both through if the earlier arrives last. A submission's votes would work, but need a kind of record, with ties and takeovers of its own.

**Cost.** A first write without a rank takes one more write and read, and leaves a note of about 100 bytes. If its replica dies between the
claim and the write, another value for that key needs a rank. The commands and the Python client always send one.

**What remains.** A first write that arrives late can still get a ranked one a 409, which is true, and says what to do.

**Test.** `tests/store/test_rival_first_writes.py`.
