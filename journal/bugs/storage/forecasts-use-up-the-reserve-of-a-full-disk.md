# Forecasts used up the reserve of a full disk

`forecasts-use-up-the-reserve-of-a-full-disk`. A model tester of the operator's tools found it.

**How it showed.** Full disks confirmed 140 forecasts. Restarted replicas then neither served nor erased.

**Cause.** A forecast is a row, and any row could take the reserve. A start and an erasure both need a commit.

**Fix.** Notes [get none of it](audit-log-eats-the-reserve-of-a-full-disk.md). A second file, `last-reserve`, is only
lent: part of it to commits in the first minute of a start on a full disk, and all of it to those that erase.

**Cost.** 4 MB more in each data folder.

**Test.** `tests/store/test_full_disks.py`.
