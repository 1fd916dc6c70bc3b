# A second of read errors set every blob aside

`read-error-sets-every-blob-aside`. A model tester of the core's protocols found it.

**How it showed.** Reads failed with EIO for a second at all replicas of a center. Every blob, the model too, was moved
to `damaged/`, sound to the byte, and every solution gave 503 for good.

**Cause.** A failed read became empty content, which failed its digest. The first such "damage" then had all other blobs
read at full speed, inside the same outage. Nothing looked in `damaged/` again.

**Fix.** A blob's file is now sound, absent, unreadable or damaged, by one function for the data folder, the archive and
the copies. An unreadable one stays in place and is wanted. Its repair reads it again first, so a passing error costs no
copy, and a lasting one is mended from a sibling through a rename. A sibling that asks for it is told that it is out of
reach, not that it is lacking. A blob that is absent is sought in `damaged/`, and comes back if it is sound, which also
mends what earlier versions set aside. A file that cannot be moved aside is no longer erased.

**Cost.** One more failed `open` for each new blob. A start waits while the only copy of a blob cannot be read.

**Tests.** `RealFaults.ABlob*`, `RealFaults.AFailedReadInTheArchiveIsNoDamage`, `LostBlobs.ReadErrors*`,
`LostBlobs.AnEmptyDiskWaits*`, and `SeededFaults.*ReadErrors*`, which draws such errors at one replica or all.
