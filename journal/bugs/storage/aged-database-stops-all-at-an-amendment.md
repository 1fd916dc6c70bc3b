# An aged database stopped all replicas at an amendment

`aged-database-stops-all-at-an-amendment`. A model that tested 0.9.0 found it.

**How it showed.** With 0.64 GB of rows, all replicas of a center were away for 6 s at an amendment or the activation, and
snapshots were refused.

**Cause.** Every run checked all rows before it listened, though the same process had just closed them in order.

**Fix.** A run that inherits a synced and intact store leaves that check to the daily scrub. Each row and page is still checked
as it is read, and damage then restarts the replica, with the whole check. An operator's start still takes time by the age.

**Test.** `test_a_run_that_ends_in_order_spares_the_next_a_check_of_all_rows`, in
`tests/cluster/test_restarts_that_nobody_chose.py`. Its first form planted a bad row, which a scan of other keys met as it looked
past its end. A wrong tally is met by nothing else.
