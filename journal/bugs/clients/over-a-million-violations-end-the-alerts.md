# Over a million violations ended the alerts

`over-a-million-violations-end-the-alerts`, found by a model tester of earlier leads.

**How it showed.** With over a million violations the worst loading after outages reads 0 in the metrics, so the critical alert for heavy overloads
ends.

**Cause.** Unlisted violations were only counted, and an unknown loading was exported as 0.

**Fix.** The report keeps the worst for each limit, which gives the loading and the new elements. They all still count as `new`, since they cannot be
compared.

**Test.** `tests/api/test_large_reads.py`, which fails with 0.7.0.
