# Uneven archives stopped all expiry

Bug `uneven-archives-stop-all-expiry`, found by a model tester of the services while 0.8.0 was being made.

**How it showed.** No solution was erased where the siblings' archives ended over 128 solutions apart.

**Cause.** Each replica gave its opinion only of the 128 solutions after its own archive, so no two named the same.

**Fix.** A replica also names those at which its siblings begin. For the limit on size it takes the ones between as
gone, so it never erases newer solutions in their place.

**What failed.** Moving the one window was dropped on paper: two replicas could both pass what both would erase.

**Test.** `tests/store/test_uneven_archives.py`.
