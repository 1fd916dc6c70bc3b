# A folder on which 0.7.0 has served still counts as just restored

> Open. Only the newer program removes the mark that its `restore` leaves.

Found by a model tester of the operator's tools.

**How it showed.** The newer program restored a center, whose replicas then published under 0.7.0. All replicas of all
centers were stopped and started with the newer program, but for one in another center. Nobody became healthy until
that one returned. After a restore by 0.7.0, they start without it.

**Cause.** `restore` writes the file `restored`, and a replica removes it when it is ready. Release 0.7.0 does not know
the file. So the first start of the newer program takes the disk for one that has not served since a restore, and such a
disk counts in a cold start only once every center answers in full.

**Test.** `tests/cluster/test_upgrade_long_after_a_restore.py`.
