# A study closes a line to an outsider in vain

`study-closes-an-outer-line-in-vain`. It was found by a model tester of the borders' fixes.

**How it showed.** An open IIDM dangling line has `p0` 100 MW. Closed in a study it carried nothing, and closed in the
next export 100 MW.

**Cause.** `_add_tie` in `borders.py` drops the injection of an open tie, as the cure of
`open-line-to-an-outsider-raises-an-alarm`.

**Fix.** The importer states the file's injection again. In each state, the center drops that of an unpaired tie which
is off, or joined to nothing (`idle_ties`).

A point that is no tie, as in the test, had its load turned off. It is now a `bay` if it has one line, so its model needs
protocol 9.

**Cost.** Until protocol 9 is active, such a line raises the alarm that 0.7.0 raises.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
