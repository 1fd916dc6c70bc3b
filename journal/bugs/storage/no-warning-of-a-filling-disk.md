# No warning of a filling disk

`no-warning-of-a-filling-disk`. A model tester of the clients and files found it.

**How it showed.** `status` gave a disk four hours, with no warning.

**Cause.** A pace had to have lasted a hundredth of the time left before it was believed, to spare a replay its warning.

**Fix.** It warns whenever the figure is under 14 days. A burst now warns too, of what would happen if it went on.

**Test.** `tests/store/test_full_disks.py`. `Forecast.ABurstWarnsOnlyOnceItHasLasted` demanded the
silence; `Forecast.ADiskWithDaysLeftWarnsFromTheSecondSnapshot` replaces it.
