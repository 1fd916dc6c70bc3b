# Nearly equal namesakes are paired crosswise

`like-namesakes-pair-crosswise`. It was found by a model tester of the borders' fixes. **It is still open.**

**How it showed.** The west has 0.200 and 0.203 pu, and the east 1% more. When both opened the first, the second carried
nothing, and 90 MW were published as dark.

**Cause.** `nearest_namesakes` in `boundaries.cpp` takes the nearest pair first, here 0.203 and 0.202, and so does not
keep the order.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`, which is expected to fail.
