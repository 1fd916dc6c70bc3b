# A newer backup undid acknowledgements

`later-backup-undoes-acknowledgements`, found by a model that tested 0.9.0.

**How it showed.** A center restored old backups, and acknowledged 13 alarms. One replica was then restored from a newer backup, and all 13 were open again.

**Cause.** A book's version counted passes, so the longer, abandoned history prevailed, and took the acknowledgements without effect.

**Fix.** Books rank by their solution's slot. That alone is too little while only estimates follow the restore, since the slots are then equal. So a note names the raising and the excess that were seen, and the other history's book takes it too.

**Test.** `tests/api/test_acknowledgements.py`, for both cases.
