# The Python client blamed the healthy centers

`python-wait-blames-the-healthy-centers`. A model tester of the clients found it.

**How it showed.** At a center that was cut off, `Client.wait` named all others as missing, and nothing told that from the ledger's verdict.

**Cause.** `Outcome` dropped the API's `overdue`, which [marks such a verdict](../commands/replay-blames-the-healthy-centers.md).

**Fix.** It has that field. A client holds one center's token, so it cannot ask the others as `replay` does.

**Cost.** None.

**Test.** `test_the_ledgers_outcome_comes_before_a_cut_off_centers_own`.
