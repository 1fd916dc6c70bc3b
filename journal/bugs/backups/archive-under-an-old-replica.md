# archive took solutions away from a replica that still ran 0.3.0

`archive-under-an-old-replica`. A model tester of the operator's tools found it.

**How it showed.** After a package upgrade, and before the restart, the new `archive` moved solutions where the running
program never looks.

**Cause.** It took a folder of format 1 as it takes one of format 2.

**Fix.** It refuses such a folder while a program holds its lock. I first refused it even when stopped, which would have
left a full disk able neither to start nor to be archived.

**Test.** `test_archive_refuses_a_folder_that_an_earlier_version_is_using`.
