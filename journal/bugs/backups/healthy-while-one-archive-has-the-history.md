# A restored center is healthy while one archive has its history

`healthy-while-one-archive-has-the-history`. Found by a model tester of the operator's tools.

**How it showed.** A center restored old backups, and one replica's archive brought 399 later solutions back. All three
replicas were healthy, and `status` counted none of those as lost. That one replica then lost its data folder and its
archive. Of those solutions, 377 were gone in one run and 178 in another. After a wait of 15 s, none was.

**Cause.** The records come back from the archive after the replicas have caught up. The siblings then copy the blobs by
the background repair, which bears on health only after damage. Nothing tells an operator when the next disk may be
replaced.

The same held for a single blob that was recorded as lost and came back on an old disk, and for the records of a disk
that `recover` had passed over. All else reaches a majority when it is written, and each start keeps it there.

**Fix.** `Regained` follows each blob of a record that was marked lost, and each lost blob, at every replica. It counts
the holders with the survey that a start uses. A replica is not healthy while somebody has such a blob and fewer than a
majority do. So the archive's own replica tells from the moment it takes the record, also beside siblings of 0.7.0. A blob
that nobody can give is watched, but holds nothing up. An archive that returns is now read from the oldest loss on and
without the pause of a second for 64 solutions, and its replica is not healthy between those steps.

**Weighed.** Calling a replica unhealthy for any unmet want would make health flicker under plain load. Treating these
blobs as damage would leave all healthy for the 3 s until the siblings poll.

**Cost.** After such a restore, health comes only once the copies are made, and not while a majority's disks are full.
The replicas serve meanwhile. A center with a lost blob sends one small survey a second. No message or stored form changed.

**What remains.** An archive that is mounted late is noticed within about 2 s, during which `status` still counts its
solutions as lost. Two further cases were cured later: [files whose records are in no
archive](files-without-a-record-are-never-copied.md), and [a file that all had lost while they kept their
rows](../storage/returned-file-rests-on-one-healthy-disk.md).

**Tests.** `tests/store/test_health_while_an_archive_returns.py`;
`LostBlobs/BlobThatComesBack`.
