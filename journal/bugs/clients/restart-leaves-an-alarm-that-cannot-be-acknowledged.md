# A restart left an alarm that could not be acknowledged

`restart-leaves-an-alarm-that-cannot-be-acknowledged`, found by a model that tested 0.9.0.

**How it showed.** After all replicas restarted, the list went back unmarked to the solution before the estimate, and acknowledging it gave 409.

**Cause.** The estimate's rows were in memory only, while the book went on counting it as shown. Studies that pushed it out did the same (`studies-evict-the-live-estimate`).

**Fix.** The book has the rows of whatever it shows, so there is no fallback. That adds about 130 bytes a row to each writing of the book.

**Test.** `tests/api/test_estimates_in_the_live_list.py`.
