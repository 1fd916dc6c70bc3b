# A backup skips damaged detail that has expired in an archive

`backup-skips-damaged-expired-detail`. Found by a model tester of the operator's tools.

**How it showed.** Two replicas had archived detail, which then expired and was still served. One byte of each such file
was changed in one archive. That replica's backup succeeded, and `verify` passed it. After the center had restored from
it, the states after the outages got 410 in place of 200, and `status` had no warning.

**Cause.** `Copy::copy_expired` goes by the files that it finds, and ignores a failure of `copy_blob`. Neither it nor
`check_whole` asks for the blobs that the rows mark as spared.

**Fix.** The copy's rows spare every expired file that the archive lists. `backup`, `restore` and `verify` then need each
blob that the rows spare, unless the replica has let it go meanwhile.

**Cost.** They read the table of blobs once more. A backup fails while an archive with such files is out of reach.

**Test.** `tests/store/test_backup_of_a_damaged_archive.py`.
