# A backup starved beside a lagging replica

`backup-starves-beside-a-lagging-replica`. The test of an operator's mishaps found it on a loaded machine.

**How it showed.** A replica that was filling an empty disk "could not be backed up for 90 s". With that mishap three
times in one run, under heavy load, two of four replicas showed it again.

**Cause.** A backup waited 10 s in all, however steadily the files came, and then threw its copy away. It also needed
one moment at which the replica's records had caught up with its ledger. A replica that always lags a little has none, so
each of twelve passes lacked a newer solution.

**Fix.** It gives up only after 10 s in which nothing became whole. After three passes it keeps the rows, and writes the
records that it awaited beside them. The store learns those at its next start, as it does a sibling's, so
[no index is written twice](whole-backup-does-not-restore.md). The same run then passed, on a less loaded machine.

**Weighed.** The first moment's ledger with a later moment's records. Those could call a snapshot published that no
restored ledger has.

**Cost.** A backup of an emptied replica lasts until that is full. Release 0.7.0 ignores late records, and calls such a
backup not whole.

**Test.** `tests/cli/test_backups_of_lagging_replicas.py`.
