# Stray high IDs pushed out newer solutions

`stray-high-ids-push-out-newer-solutions`. A model tester found it while 0.8.0 was being made.

**How it showed.** 400 refused submissions under IDs in milliseconds stayed for good, and newer solutions were erased to
meet the size limit.

**Cause.** Expiry went by ID and stopped at the latest solution, while every decided snapshot counted.

**Fix.** Refused snapshots are also listed by age, in memory, and each goes before any solution that was decided after
it.

**Tried or weighed.** A stored index by age would have needed a new format, and filling for old data. Each replica names
the lowest IDs among those that are due, since their ages differ after a new disk and they must agree.

The first version broke ties in age by ID. A new disk learns a page of records in one instant, so once the disks had
been replaced, solutions again went before the strays. The simulator showed that, and a refusal now goes first in a tie.

**Cost.** Some 64 bytes of memory for each refused snapshot that is kept, if solutions have a limit.

**Test.** `tests/store/test_retention_and_stray_ids.py`, and `StrayIds.*`.
