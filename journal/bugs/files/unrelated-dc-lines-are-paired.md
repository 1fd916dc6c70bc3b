# Two DC lines of one name are taken for one

`unrelated-dc-lines-are-paired`. It was found by a model tester of the borders' fixes. **It is still open.**

**How it showed.** Each center's file has its own line `1`, from another outsider. After the west's outage the tie
carried 500 MW in place of 300 MW.

**Cause.** `boundary_ends` in `cards.cpp` gives the line's name alone, without its buses or the area at its other end. A
name is unique only within one file.

**Test.** `tests/importer/test_files_that_end_at_the_border.py`, which is expected to fail.
