# `archive` replaced its ledger with a shorter one

`archive-ledger-goes-back`. A model tester of the operator's tools found it.

**How it showed.** `archive` ran on a folder just restored from an older backup. The archive had proved eight solutions,
and then proved three.

**Cause.** The data folder's rows replaced the archive's without a comparison.

**Fix.** The replica's ledger must have the archive's last entry, with the same chain, or the command exits with 1 and
changes nothing. Records that only the archive has are carried over. Refusing those too would have stopped a center that
has lost them for good from ever archiving again.

**Cost.** Each run reads the archive's rows once more.

**Test.** `test_an_archive_keeps_the_ledger_and_records_that_the_replica_lacks`.
