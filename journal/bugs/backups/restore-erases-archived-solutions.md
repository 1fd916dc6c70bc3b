# A restored center erased the solutions that it had archived

Bug `restore-erases-archived-solutions`. A model that tested 0.9.0 found it.

**How it showed.** A center lost its disks and archives, and restored. The solutions that the backups had taken from the archives gave 410 four
seconds after it was healthy.

**Cause.** A backup folds the archive into its own files, and noted nothing. To the restored replicas, all were past the limit.

**Fix.** A restored disk is a new one: `restore` takes out the row of its inheritance. The backup looks at the archive itself and
raises the note, since a stopped replica cannot. See [the decision](../../decisions/storage/new-disks-decide-nothing.md).

**Cost.** A backup by 0.9.0 or earlier does not say what was archived, so no limit erases any solution that it brings back.
The whole history still goes to the data folder, so that must be large enough for it.

**Test.** `test_restored_disks_without_archives_keep_what_was_archived` in `tests/cluster/test_what_a_takeover_keeps.py`.
