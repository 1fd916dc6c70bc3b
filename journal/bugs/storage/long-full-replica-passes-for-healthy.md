# A replica that had long been full passed for healthy

Bug `long-full-replica-passes-for-healthy`. A model that tested 0.9.0 found it.

**How it showed.** After 750 snapshots on a full disk, a replica's health stayed 200, while its live list and studies gave 503 and blamed
its siblings. Each snapshot took 6.2 s, and one with 5 s to spare was refused.

**Cause.** Past 10,000 rows that wait for the disk, a replica drops its siblings' pages, and so hears of no confirmation. Neither its
health nor its fitness for work asked about that. The latter asked only whether the ledger had room, which lasts longer.

**Fix.** The store says whether it `keeps_up`. If not, the replica steps aside as it does for a stopped ledger, and its health names the
disk. Reads of studies and settings name it too, and after 1 s where they took 10. The live list still says that too few replicas answer.

**Test.** `tests/store/test_disks_that_fall_behind.py`.
