# The first center to return blames the survivor

Open. Found by a model tester of the core.

Two centers of three were down past a deadline of 4 s, and the third had submitted. One returned before the other, and
the ledger's refusal named all three. With deadlines of 10 to 30 s the same scene named the right two. 0.7.0 has it too.

By the code, a round that is over repeats no announcement. The returning center hears of the snapshot only after the
deadline, yet `Deadline::view` makes it a witness a quarter of a deadline later. It then lists the survivor as
`unannounced`, and no other witness outvotes it.

The test is in `tests/round/test_refusals_after_staggered_returns.py`.
