# A replaced machine copied nothing that had expired in its archive

`emptied-replica-copies-no-expired-archive`. A model tester of the operator's tools found it while 0.8.0 was being made.

**How it showed.** Each replica in turn lost its data folder and its archive. The archived outage detail was then at
none.

**Cause.** Only [its own rows](expired-archive-is-not-copied-back.md) said what it had spared.

**Fix.** It also writes their digests in a note, which its next disk learns from the siblings. 0.7.0 copies the note and
ignores it.

**Weighed.** Copying whatever a sibling has spared would fill replicas that have no archive and a limit.

**Cost.** One small note for each sweep in which archived files expire.

**Test.** `tests/store/test_replaced_machines_with_archives.py`.
