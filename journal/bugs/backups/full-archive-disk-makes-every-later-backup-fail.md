# A file that a full archive cut short failed every later backup

Bug `full-archive-disk-makes-every-later-backup-fail`. A model that tested 0.9.0 found it.

**How it showed.** `archive` failed on a full disk, and retention then erased the solution that it had been copying. From then on every
`backup` reported a damaged archived file.

**Cause.** The file was written under its final name. Once its record had expired no run visited it again, and any file of that name counts as an archived copy.

**Fix.** Files are written into the archive's folder of drafts, and get their names, in order, once their batch has been synced and read back.
A failed run removes its drafts, and the next run removes those of a killed one.

**Cost.** A rename for each file, and two more syncs of folders for each batch of 1,024.

**Not cured.** A torn file that an earlier release has left cannot be told from a sound copy that was damaged later, which a backup must report.
The error names it, and the operator removes it.

**Test.** `tests/store/test_archives_and_small_disks.py`.
