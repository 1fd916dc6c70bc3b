# A backup passed over an unmounted archive

`backup-passes-over-an-unmounted-archive`. A lead of a model tester of the operator's tools.

**How it showed.** A replica's archive was unmounted, and its siblings' limits then erased the solution in it. A backup
succeeded without that solution, which the replica served again once the archive was back.

**Cause.** A file that expires is spared only when the archive is in reach. So the rows named nothing that was missing.
While any archived solution is still kept, its files are missed and the backup fails anyway.

**Fix.** `backup` fails if the archive is linked and out of reach at its start or its end, and any blob has expired without
being spared. `--allow-incomplete` accepts that.

**Cost.** It fails too if none of those blobs is in the archive, which nobody can know then.

**Test.** `tests/store/test_files_on_one_disk.py`.
