# A passed-over disk kept a second submission

`passed-over-disk-keeps-a-second-submission`. A model tester found it while 0.8.0 was being made.

**How it showed.** After `recover`, an ID was sent again and refused. When the old disk returned, both submissions got
409, and studies differed by replica.

**Cause.** Two confirmed values were settled only for a published ID.

**Fix.** A submission's record has the ledger's length at its confirmation. For a refused ID, the later wins.

**Cost.** Some 5 bytes for each snapshot. 0.7.0 ignores the field.

**What remains.** Two submissions that 0.7.0 has both confirmed stay side by side.

**Test.** `tests/store/test_passed_over_disks.py`.
