# The audit log ate the reserve of a full disk

`audit-log-eats-the-reserve-of-a-full-disk`. A model tester of the guards found it.

**How it showed.** 1,800 refused submissions used up the reserve, and no replica became healthy after a restart.

**Cause.** The reserve went to whichever commit failed.

**Fix.** Notes, but for withdrawals, are rows that are synced only if the disk has room beside its reserve. A replica
without room answers a note with `DISK_FULL`, which clients get as 507. What it copies from a sibling's log waits in
memory, with the cursor that has passed it, so it stays excused.

**Tried or weighed.** A follower that stopped at such a note could never finish a poll, and so never start.

**Cost.** With full disks, refusals reach only the process's log, and studies, approvals and new tokens get 507.

**Test.** `tests/store/test_full_disks.py`.
