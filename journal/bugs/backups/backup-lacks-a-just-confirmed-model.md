# A backup lacked a model that had just been confirmed

`backup-lacks-a-just-confirmed-model`. A model tester of the operator's tools found it.

**How it showed.** With one link inside a center down, a model was confirmed without replica 1. A backup of that replica within 3 s passed as whole, and lacked it.

**Cause.** An excused replica gets such a write by its next poll of another sibling. `backup` compared only the ledger's position.

**Fix.** `backup` calls `/v1/health?synced=true`. The replica reads a majority's logs to their ends, beginning after the call, and syncs its rows. Any majority
has every confirmed model and submission. The copy then waits for their blobs, as it did for any record.

**Rejected.** Refusing to back up an excused replica, which stays so for as long as the link is down.

**Cost.** One poll and one sync for each backup. A replica whose disk refuses rows that it has in memory now needs `--allow-behind`, even if its ledger is whole.

**Test.** `tests/cli/test_backups_and_archives.py`, which failed without the fix.
