# An archived history could not be restored to the same disk

Bug `archived-history-cannot-be-restored-to-the-same-disk`. A model that tested 0.9.0 found it.

**How it showed.** A center's history had outgrown its data disks, and it lost both those and its archives. `restore` ran out of room, and
`archive` would not name a new archive for an empty data folder.

**Cause.** A backup folds the archive into its own files, and a restore could write only to the data folder.

**Fix.** For a replica with neither data nor an archive, `archive` only names the archive. `restore` fills one that has no rows yet, by the
same code as `archive`, with what was archived when the backup was made. A backup by 0.9.0 does not say, so all but its latest solution go there.
The rows come last, so a restore that was cut short goes on. A replica that has an archive and no data is still refused, since its disk may be unmounted.

**Test.** `tests/store/test_archives_and_small_disks.py`.
