# A refusal forgot the first center to return

Bug `refusal-forgets-the-first-to-return`, found by a model tester of the core.

**How it showed.** Two of three centers submitted and were killed. The third refused alone, and its replicas restarted in turn. One of
the two returned, and the ledger named only the other.

**Cause.** With no witness left, [the centers that had not run throughout](lone-survivor-is-blamed.md) were named only if nobody
else was missing.

**Fix.** After a lone refusal with no witness, they are named in any case.

**Tests.** `Refusal.NamesThoseThatWereDownThoughOneReturnsLongBeforeTheOther`, and
`tests/round/test_refusals_after_staggered_returns.py`.
