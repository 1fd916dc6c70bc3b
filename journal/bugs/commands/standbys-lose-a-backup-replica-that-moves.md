# Standbys waited at the backup replica's old address

Bug `standbys-lose-a-backup-replica-that-moves`. A model that tested 0.9.0 found it.

**How it showed.** After replica 2 had moved, they polled in vain and in silence, and the takeover found no standby.

**Cause.** They kept the charter of their start.

**Fix.** A standby that gets no answer fetches the charter from the other replicas. It logs once when it stops being counted.

**Test.** `test_a_standby_follows_a_backup_replica_that_moves` in `tests/cluster/test_what_a_takeover_keeps.py`.
