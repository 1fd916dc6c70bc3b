# A start on a full disk left the reserve unused

`start-on-a-full-disk-leaves-the-reserve-unused`. A model tester of the operator's tools found it.

**How it showed.** Every start exited with "No space left on device", beside 4 MB of reserve.

**Cause.** The database was opened before the reserve was known.

**Fix.** An opening that fails for room gives up the reserve, and then borrows the last one.

**Test.** `tests/store/test_full_disks.py`.
