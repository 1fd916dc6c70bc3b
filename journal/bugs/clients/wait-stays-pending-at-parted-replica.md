# A parted replica called a published snapshot pending

`wait-stays-pending-at-parted-replica`. A model tester of the clients and files found it.

**How it showed.** A minute after the publication, a cut-off replica still answered `pending` and `overdue`, and `submit
--wait` exited with 3.

**Cause.** Only an unknown ID made the replica ask its majority.

**Fix.** `pending` needs the majority too. A long `wait` asks every 5 s, so that the client has time left to wait at a
sibling.

**Cost.** A round trip among siblings for each answer of `pending`. An outcome is given without it.

**Test.** `DeskTest.AReplicaThatIsCutOffDoesNotSayThatNothingHasHappened`, and
`tests/api/test_parted_replicas.py`.
