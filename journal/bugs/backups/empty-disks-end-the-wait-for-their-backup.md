# Empty disks ended the wait for their sibling's backup

`empty-disks-end-the-wait-for-their-backup`. A model tester of the operator's tools found it while 0.8.0 was being made.

**How it showed.** The replica with the newest backup paused after meeting an empty sibling, or was merely slow to give
its entries. The federation began another history without it.

**Cause.** An empty disk beside a restored one called itself restored too, so two of them passed for a center that is
back with its backup. Nor did a cold start wait for that backup's ledger.

**Fix.** Only a restored disk calls itself so. Its center is back only for a replica that has copied all of its ledger.

**Test.** `tests/store/test_slow_replica_in_a_restore.py`.
