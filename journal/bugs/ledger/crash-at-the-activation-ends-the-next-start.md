# A power cut at the activation ended the next start

`crash-at-the-activation-ends-the-next-start`. A model that tested 0.9.0 found it.

**How it showed.** Replicas handed over to the earlier program, which refused their disks and exited for good.

**Cause.** The row `ledger/activated` is synced before the log's head. The new program went by the head, and the earlier one by
the row.

**Fix.** The new program never hands over a disk whose row names its version. That alone would have left a deadlock: a sibling
without the row runs the earlier program, has no quorum, and hears of no activation. So the greeting tells of the row too, and
that sibling hands back.

**Test.** `test_a_disk_that_has_only_the_mark_of_the_activation_stays_with_the_new_program`, in
`tests/cluster/test_restarts_that_nobody_chose.py`.
