# A takeover forgot that a second backup replica had lagged

Bug `takeover-forgets-that-a-backup-replica-lagged`. A model that tested 0.9.0 found it.

**How it showed.** Of five replicas, 3 took over while 4 lacked a confirmed submission. Then 3 paused. The standbys caught up from 4, and confirmed
other readings for that ID.

**Cause.** The record emptied the old site's declarations, and with them the excuse of 4. Besides, three empty standbys were a majority
that nobody had excused.

**Fix.** The record names its taker, and the old site's excuses of the others pass to it. It withdraws one only once that replica has
read all that it had by then. In a start's proof, a vacant place counts as excused by everybody. Either half alone is too little.

**Cost.** Two fields of the record, under protocol 11. A record without them replays as before.

**Test.** `BackupSite.WaitsForTheTakerIfItsOtherReplicaHasLagged` in `tests/round/site_takeover_test.cpp`, and
`tests/ledger/takeover_record_test.cpp`.
