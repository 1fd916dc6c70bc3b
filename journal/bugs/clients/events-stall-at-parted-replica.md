# The event stream went silent at a parted replica

`events-stall-at-parted-replica`. A model tester of the clients and files found it.

**How it showed.** A replica that had lost its peers sent "no new outcome yet" every 5 s, so `watch` and the Python
client stayed with it and missed every outcome.

**Cause.** The stream and `/v1/status` asked only whether the replica had once caught up.

**Fix.** A stream opens only at a healthy replica, and each empty wait ends by asking the majority; without one the
stream ends. `/v1/status` is 503 whenever health is. The console takes such a status for what it is, and still shows the
solution, marked.

**Cost.** One round trip among siblings for each stream every 5 s, and one more for a status.

**Test.** `DeskTest.AReplicaThatIsCutOffDoesNotSayThatNothingHasHappened`,
`tests/api/test_parted_replicas.py`, and
`test_a_replica_without_its_siblings_shows_its_solution_as_unsure`.
