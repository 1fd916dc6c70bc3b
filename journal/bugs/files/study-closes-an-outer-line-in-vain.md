# A study closes a line to an outsider in vain

`study-closes-an-outer-line-in-vain`. It was found by a model tester of the borders' fixes. **It is still open.**

**How it showed.** An open IIDM dangling line has `p0` 100 MW. Closed in a study it carried nothing, and closed in the
next export 100 MW.

**Cause.** `_add_tie` in `borders.py` drops the injection of an open tie, as the cure of
`open-line-to-an-outsider-raises-an-alarm`.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`, which is expected to fail.
