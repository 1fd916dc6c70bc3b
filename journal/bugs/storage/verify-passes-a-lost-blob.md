# `verify` passed a lost blob

`verify-passes-a-lost-blob`. A model tester of the operator's tools found it.

**How it showed.** With a fresh solution's detail removed from a backup, `verify` said that it may have expired, and exited 0.

**Cause.** It took a missing file for an expired one, and never read the store's records.

**Fix.** Missing detail passes only if the record says that it has expired. The records of the solution and its model must
be there. Given a backup and no ID, `verify` checks all of it as [`restore` would](../backups/whole-backup-does-not-restore.md).

**Cost.** That last check reads the whole backup.

**Test.** `test_verify_fails_for_whatever_a_restore_would_lack` removes each file in turn, and then the record.
