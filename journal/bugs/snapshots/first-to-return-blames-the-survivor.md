# The first center to return blamed the survivor

Bug `first-to-return-blames-the-survivor`, found by a model tester of the core.

**How it showed.** Two of three centers were down, and the third submitted and refused alone. One returned long before the other,
and the ledger named all three.

**Cause.** The returning replicas first heard of the snapshot after its deadline, and bore witness a quarter of a deadline later.
The survivor announces nothing once it is overdue, so they had missed its announcement.

**Fix.** A replica that started, and heard of the snapshot, after the first center's deadline bears no witness.

**Tests.** `Refusal.NamesThoseThatWereDownThoughOneReturnsLongBeforeTheOther`, and
`tests/round/test_refusals_after_staggered_returns.py`.
