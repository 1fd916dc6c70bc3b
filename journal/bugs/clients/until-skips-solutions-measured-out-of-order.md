# `until` skipped solutions that were measured out of order

`until-skips-solutions-measured-out-of-order`, found by a model tester of the record of clients' requests.

**How it showed.** History and trend with until leave out solutions that were measured out of order, and call the list complete.

**Cause.** The ledger was bisected by measurement time, which need not rise.

**Fix.** It is read backwards. The oldest time of each block of 256 records is remembered, so later lists skip the newer blocks.

**Cost and limits.** After a start, the first list reads every record back to that time. That was not timed on a long ledger.

**Test.** `tests/api/test_past_solutions.py`, which fails with 0.7.0.
