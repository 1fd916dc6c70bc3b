# A folder on which 0.7.0 has served still counted as just restored

`restore-is-remembered-through-a-rollback`. Found by a model tester of the operator's tools.

**How it showed.** The newer program restored a center, whose replicas then published under 0.7.0. All replicas of all
centers were stopped and started with the newer program, but for one in another center. Nobody became healthy until
that one returned. After a restore by 0.7.0, they start without it.

**Cause.** `restore` writes the file `restored`, and a replica removes it when it is ready. Release 0.7.0 does not know
the file. So the first start of the newer program takes the disk for one that has not served since a restore, and such a
disk counts in a cold start only once every center answers in full.

**Fix.** The file holds the row in which the store notes how far it has accounted for the ledger. Both releases raise that
row only after a start has enrolled and caught up. A mark with a lower value than the row's is ignored.

**Weighed.** The ledger's length, or the replica's seat, also rise while a restored replica only learns from a newer backup.

**Cost.** None. A folder on which 0.7.0 has started, but seen no snapshot decided, still counts as restored.

**Test.** `tests/cluster/test_upgrade_long_after_a_restore.py`.
