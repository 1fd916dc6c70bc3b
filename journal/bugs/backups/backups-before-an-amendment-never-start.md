# Backups from before an amendment never started

A model tester of the operator's tools found `backups-before-an-amendment-never-start`. Every center restored a backup from the night
before an amendment. All replicas then waited for ever, and said only that they had not caught up.

**Cause.** A replica whose charter is ahead of its ledger waits for the adoption, as a newcomer must. That state had no message, and
the way out, the earlier `federation.toml`, had been overwritten everywhere. Revision 0 is in no record.

**Fix.** A backup holds `federation.toml`. `restore` compares the revision of the restored ledger with the file's, and says what to
do. Health names both revisions. The guide has the steps.

**Rejected.** Going back by itself. One replica cannot tell that nobody has the amendment, and as a rule somebody has. The older
charter may also name a dropped authority, or a machine that was replaced.

**Cost.** One small file in a backup. Earlier backups lack it; `federate` makes revision 0 again from the founders' cards.

**Test.** `tests/cli/test_backups_and_archives.py`.
