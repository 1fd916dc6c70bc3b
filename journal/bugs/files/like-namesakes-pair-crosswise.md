# Nearly equal namesakes are paired crosswise

`like-namesakes-pair-crosswise`. It was found by a model tester of the borders' fixes.

**How it showed.** The west has 0.200 and 0.203 pu, and the east 1% more. When both opened the first, the second carried
nothing, and 90 MW were published as dark.

**Cause.** `nearest_namesakes` in `boundaries.cpp` takes the nearest pair first, here 0.203 and 0.202, and so does not
keep the order.

**Fix.** Nearness only decides which ends have a partner, and those pair in order of rank. Equal names take part too,
since one owner's second tie may have the very rank of the other's first.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`.
