# A restored center is healthy while one archive has its history

Open as `healthy-while-one-archive-has-the-history`. Found by a model tester of the operator's tools.

**How it showed.** A center restored old backups, and one replica's archive brought 399 later solutions back. All three
replicas were healthy, and `status` counted none of those as lost. That one replica then lost its data folder and its
archive. Of those solutions, 377 were gone in one run and 178 in another. After a wait of 15 s, none was.

**Cause.** The records come back from the archive after the replicas have caught up. The siblings then copy the blobs by
the background repair, which bears on health only after damage. Nothing tells an operator when the next disk may be
replaced.

**Test.** `tests/store/test_health_while_an_archive_returns.py`.
