# A whole backup did not restore

`whole-backup-does-not-restore`. A model tester of the operator's tools found it.

**How it showed.** A backup of a replica that was catching up exited 0 and passed `verify`. Restored, it gave one solution
of eight. Under retention, `restore` called 7 of 20 whole backups not whole.

**Cause.** The rows were copied once. Records that arrived later, or expired later, were judged by the replica's present
rows and never reached the copy.

**Fix.** Only the copied rows say what is whole, by the function that `restore` and `verify` use too. The present rows
only say when waiting is over, and are then copied anew, up to twelve times. Blobs stay from pass to pass, so later passes
are short. A record must also name each blob that the ledger does. Where a copy is not whole, it takes every sound file,
so a backup that an earlier version left without records still gives its solutions back, by the ledger's digests.

Writing the late records into the copy was rejected: the log of changes, the blobs' counts and the queues of retention
would need a second implementation.

**Cost.** A backup under load may copy the rows more than once, and may keep a few files that expired meanwhile.

**Tests.** `test_records_that_arrive_during_a_backup_are_restored`, `test_files_that_have_lost_their_record_are_restored_all_the_same`,
and `test_a_backup_taken_at_any_moment_restores_whole`, which empties the replica again and again under load and retention.
