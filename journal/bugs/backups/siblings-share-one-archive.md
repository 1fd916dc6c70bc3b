# Siblings that archived at the same moment shared one archive

Bug `siblings-share-one-archive`, found by a model tester of the operator's tools.

**How it showed.** Three replicas' first `archive` named one folder in the same instant. All succeeded, and three copies became one.

**Cause.** The folder was judged before it was locked, and a lock is waited for during 0.5 s.

**Fix.** It is judged again under the lock.

**The same mistake elsewhere.** Two runs for one replica could each give it another archive, and the link kept only one. A run now also
locks the data folder's directory, which needs no room. `backup` and `restore` into a folder that exists look again too.

**Cost.** None.

**Test.** `tests/cli/test_backups_and_archives.py`, which stops one run before its lock. Both cases failed.
