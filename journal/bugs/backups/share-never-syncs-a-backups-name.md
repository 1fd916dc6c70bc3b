# A share never synced a backup's name

`share-never-syncs-a-backups-name`. The journal had noted it as a limit.

**How it showed.** By reading: sshfs passes on no sync of a folder, so a power cut at its server could leave a confirmed
backup under its draft's name.

**Cause.** The last step was a renaming, followed only by the sync of a folder.

**Fix.** After the renaming, a file of the backup or archive is written and synced again. That reaches the server, and a
journal such as ext4's commits the renaming with it.

**What remains.** SFTP has no way to sync a folder, so this rests on the order of the server's journal.

**Test.** `tests/cluster/test_durable_files.py` checks the order of the calls. No power was cut.
