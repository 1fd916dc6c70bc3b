# A limit dropped archived solutions from backups

`size-limit-drops-archived-solutions-from-backups`. A model tester found it while 0.8.0 was being made.

**How it showed.** Archived solutions were served, but a backup lacked 11 of 24, and replacing the archives in turn lost
them.

**Cause.** They counted toward the limit and were marked expired. Reads found their files all the same.

**Fix.** Before a replica calls a solution past its limits, it reads the seal. One that lies in the archive is passed
over and no longer counted. With the archive out of reach, it gives no opinion on those.

**Tried or weighed.** A stored mark would have upset 0.7.0's count of bytes after a rollback.

**Cost.** After a start with a limit, the seals of archived solutions are read once more before anything else is erased.

**What remains.** Outage detail still expires in an archive, what 0.7.0 has marked as expired stays so, and siblings
without an archive can outvote one that has. Such files are still served, so a backup now has them, and `verify` reads
them there. [A later cure](expired-archive-is-not-copied-back.md) copies them back. Answering 410 would have taken from an upgraded center
solutions that it reads today. Sparing archived detail would make every start, by default, look at every archived
solution before any detail could go.

**Test.** `tests/store/test_replaced_archives.py`.
