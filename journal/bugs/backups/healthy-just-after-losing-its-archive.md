# A replica was healthy just after losing its archive

`healthy-just-after-losing-its-archive`. A model tester found it while 0.8.0 was being made.

**How it showed.** A script gave up each archive in turn and waited for health, which said 200 at once. Solutions were
lost.

**Cause.** The loss was noticed by two timers and a stock-taking, seconds later.

**Fix.** Health reads the link itself, and is 503 from any change until stock has been taken since.

That missed a link which came and went within a second, so `archive` ends with a call of health.

The first version compared only where the link led. It missed a new archive at the same path within a second, and
could miss a link that came and went between two looks. It now compares the link's inode and time, and `archive` touches
the data folder's `format` once it has made the link.

**Cost.** Moving an archive makes the replica unhealthy for a moment.

**Test.** `tests/store/test_replaced_archives.py`.
