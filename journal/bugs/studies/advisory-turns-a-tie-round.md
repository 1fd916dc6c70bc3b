# An advisory study turned a tie round

`advisory-turns-a-tie-round`, found by a model tester of the record of clients' requests.

**How it showed.** An advisory study swaps the ends of a tie between two absent centers, so its flow seems reversed.

**Cause.** Between absent centers, the lower ID got the from end.

**Fix.** The ends are those of the latest solution.

**Test.** `tests/study/test_stand_ins.py`, which fails with 0.7.0.
