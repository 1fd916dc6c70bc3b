# A backup of a read-only disk was called whole

`backup-of-a-replica-that-cannot-write`. A model tester of the store's fixes found it.

**How it showed.** A replica whose file system had gone read-only served on from memory. Its backup exited with 0, and
lacked seven solutions and the model in force.

**Cause.** `backup` took health to mean that the disk is current.

**Fix.** Health gives the ledger's position, and `backup` fails unless the disk reaches it within 10 s.

**Test.** `test_a_disk_that_lacks_what_its_replica_knows_is_not_backed_up`.
