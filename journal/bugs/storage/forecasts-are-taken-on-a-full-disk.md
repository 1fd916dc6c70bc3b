# Forecasts were taken on a full disk

`forecasts-are-taken-on-a-full-disk`. A model tester of the guards found it.

**How it showed.** 68 forecasts got 200 after a submission had got 507, and the rest got 503.

**Cause.** They [took the reserve](forecasts-use-up-the-reserve-of-a-full-disk.md), and `disk_full` was told as a plain
failure.

**Fix.** Forecasts, the advisory setting, studies and new tokens get 507.

**Test.** `tests/store/test_full_disks.py`.
