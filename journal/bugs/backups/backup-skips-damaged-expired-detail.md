# A backup skips damaged detail that has expired in an archive

Open as `backup-skips-damaged-expired-detail`. Found by a model tester of the operator's tools.

**How it showed.** Two replicas had archived detail, which then expired and was still served. One byte of each such file
was changed in one archive. That replica's backup succeeded, and `verify` passed it. After the center had restored from
it, the states after the outages got 410 in place of 200, and `status` had no warning.

**Cause.** `Copy::copy_expired` goes by the files that it finds, and ignores a failure of `copy_blob`. Neither it nor
`check_whole` asks for the blobs that the rows mark as spared.

**Test.** `tests/store/test_backup_of_a_damaged_archive.py`.
